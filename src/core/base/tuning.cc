#include "base/tuning.h"

#include <map>

namespace vantage {

Result<> Tuning::Set(std::string_view name, std::string_view value) {
  const std::map<std::string_view, std::string*> text_fields = {
      {"controller", &controller},
      {"routing", &routing},
  };
  const std::map<std::string_view, bool*> boolean_fields = {
      {"link_control", &link_control},
      {"egress_shaping", &egress_shaping},
      {"ingress_ceiling", &ingress_ceiling},
      {"reply_reservation", &reply_reservation},
      {"erasure_coding", &erasure_coding},
      {"large_message_priority", &large_message_priority},
      {"preemption", &preemption},
      {"hop_repair", &hop_repair},
      {"standby_copy", &standby_copy},
      {"queue_time_admission", &queue_time_admission},
      {"defer_sessions", &defer_sessions},
      {"long_deferral", &long_deferral},
      {"large_mesh", &large_mesh},
      {"own_probes", &remedies.own_probes},
      {"random_choice", &remedies.random_choice},
      {"hysteresis", &remedies.hysteresis},
      {"admission", &remedies.admission},
      {"random_timers", &remedies.random_timers},
  };
  if (name == "routing" && value != "default" && value != "direct" && value != "single_path" &&
      value != "naive") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "routing=\"{}\": expected default, direct, single_path or naive", value);
  }
  if (text_fields.contains(name)) {
    *text_fields.at(name) = value;
    return {};
  }
  if (!boolean_fields.contains(name)) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown tuning field \"{}\"", name);
  }
  if (value != "true" && value != "false") {
    return MakeError(ErrorCode::kInvalidArgument, "{}=\"{}\": expected true or false", name, value);
  }
  *boolean_fields.at(name) = value == "true";
  return {};
}

}  // namespace vantage
