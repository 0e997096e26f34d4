#include "cli/name_reservation.h"

#include "local_api/control.h"

namespace vantage {
namespace {

namespace json = boost::json;

// Exceeds the time for which the daemon waits for an office that is down.
constexpr Duration kCallTimeout = 10s;

Result<json::object> SendCertificate(const std::filesystem::path& socket_path,
                                     const Certificate& certificate, bool reserves_name,
                                     WallTime revoked_until) {
  return CallDaemon(socket_path, "check_certificate",
                    {{"certificate", EncodeHex(certificate.Encode())},
                     {"reserve", reserves_name},
                     {"revoked_until", revoked_until.time_since_epoch().count()}},
                    kCallTimeout);
}

}  // namespace

Result<> CheckNameInMesh(const std::filesystem::path& socket_path, const Certificate& certificate,
                         WallTime revoked_until) {
  const Result<json::object> report =
      SendCertificate(socket_path, certificate, /*reserves_name=*/false, revoked_until);
  return report ? CheckOtherHolder(*report, certificate, revoked_until) : Result<>();
}

Result<json::object> ReserveName(const std::filesystem::path& socket_path,
                                 const Certificate& certificate, WallTime revoked_until) {
  return SendCertificate(socket_path, certificate, /*reserves_name=*/true, revoked_until);
}

Result<> CheckOtherHolder(const json::object& report, const Certificate& certificate,
                          WallTime revoked_until) {
  const WallTime issued_at(std::chrono::seconds(report.at("other_issued_at").to_number<int64_t>()));
  if (issued_at > std::max(revoked_until, WallTime())) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "another machine holds the name {}, with a certificate issued at {}; revoke "
                     "the name, and then issue it again",
                     certificate.name, FormatWallTime(issued_at));
  }
  return {};
}

}  // namespace vantage
