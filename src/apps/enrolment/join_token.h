#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/host_port.h"
#include "crypto/keys.h"

namespace vantage {

// What `vantage ca invite` prints and `vantage join` takes. Whoever has it can enrol.
struct JoinToken {
  static constexpr size_t kMaxAddressCount = 8;

  // The joining machine trusts only a certificate that leads to this key.
  VerifyingKey ca_key;
  Secret secret{};
  // The office that holds the invitation.
  std::string office;
  // Set if the invitation is for one name only.
  std::string name;
  // Includes the office's. They become the new member's seeds.
  std::vector<HostPort> addresses;
  // The port of the office's `listen_tcp`, or zero.
  uint16_t tcp_port = 0;

  // Ignores white space, which mail and chat programs insert.
  static Result<JoinToken> Parse(std::string_view text);
  std::string ToString() const;

  bool operator==(const JoinToken&) const = default;
};

}  // namespace vantage
