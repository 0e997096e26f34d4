#include "daemon/share_probe.h"

#include <algorithm>

#include "base/text.h"
#include "io/system.h"
#include "transfer/result_macros.h"
#include "transfer/share_root.h"

namespace vantage {
namespace {

constexpr Duration kStallDuration = 15s;

Result<> ProbeShare(const ShareConfig& share, const Config& config,
                    transfer::PathInspector& inspector, WriteProbe& write_probe) {
  ASSIGN_OR_RETURN(const transfer::ShareRoot root,
                   transfer::OpenShareRoot(share, config, inspector, transfer::RootUse::kProbe));
  RETURN_IF_ERROR(root.directory->CheckAccess(/*includes_writing=*/false));
  RETURN_IF_ERROR(share.allow_write.empty() ? Result<>() : write_probe.CheckTree(*root.directory));
  return transfer::CheckStorageRecord(share, config);
}

}  // namespace

void ShareProbe::StartProbes(const Config& config) {
  auto previous_states = std::exchange(states_, {});
  const auto shared_config =
      config.shares.empty() ? nullptr : std::make_shared<const Config>(config);
  for (const ShareConfig& share : config.shares) {
    std::shared_ptr<State>& previous = previous_states[{share.name, share.path}];
    const std::shared_ptr<State> state = previous ? previous : std::make_shared<State>();
    states_[{share.name, share.path}] = state;
    const std::lock_guard lock(state->mutex);
    state->next_config = shared_config;
    if (state->start_time) {
      continue;
    }
    if (threads_.StartThread([state, name = share.name, inspector = inspector_] {
          RunProbes(*state, name, *inspector);
        })) {
      state->start_time = ReadMonotonicClock();
    } else {
      state->status = MakeError(ErrorCode::kOverloaded, "the process is at its thread limit");
    }
  }
}

void ShareProbe::RunProbes(State& state, const std::string& name,
                           transfer::PathInspector& inspector) {
  std::unique_lock lock(state.mutex);
  while (const std::shared_ptr<const Config> config = std::exchange(state.next_config, nullptr)) {
    state.start_time = ReadMonotonicClock();
    lock.unlock();
    Result<> status = ProbeShare(*std::ranges::find(config->shares, name, &ShareConfig::name),
                                 *config, inspector, state.write_probe);
    lock.lock();
    state.status = std::move(status);
  }
  state.start_time.reset();
}

std::vector<std::string> ShareProbe::ListProblems() const {
  std::vector<std::string> problems;
  for (const auto& [key, state] : states_) {
    const std::lock_guard lock(state->mutex);
    const Result<> status =
        state->start_time && ReadMonotonicClock() >= *state->start_time + kStallDuration
            ? MakeError(ErrorCode::kTimeout, "its file system has not answered within {} s",
                        kStallDuration / 1s)
            : state->status;
    if (!status) {
      problems.push_back(fmt::format("share {} at {}: {}", QuoteText(key.first),
                                     MaskUnprintable(key.second.string()), status.error().message));
    }
  }
  return problems;
}

}  // namespace vantage
