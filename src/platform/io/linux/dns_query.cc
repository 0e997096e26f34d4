#include "io/dns_query.h"

#include <netdb.h>
#include <resolv.h>

#include <algorithm>
#include <array>
#include <vector>

namespace vantage {
namespace {

// res_nsearch() tries the same names, but reports the status of only one.
std::vector<std::string> ListCandidateNames(const std::string& host,
                                            const struct __res_state& state) {
  std::vector<std::string> names = {host};
  for (const char* domain : state.dnsrch) {
    if (domain == nullptr || host.ends_with('.')) {
      break;
    }
    names.push_back(host + (domain[0] == '.' ? "" : ".") + domain);
  }
  return names;
}

}  // namespace

bool IsAbsentFromDns(const std::string& host) {
  struct __res_state state{};
  if (res_ninit(&state) != 0) {
    return false;
  }
  const auto lacks_record = [&](const std::string& name, int type) {
    std::array<unsigned char, NS_PACKETSZ> reply{};
    return res_nquery(&state, name.c_str(), ns_c_in, type, reply.data(), reply.size()) < 0 &&
           (state.res_h_errno == HOST_NOT_FOUND || state.res_h_errno == NO_DATA);
  };
  const bool is_absent =
      std::ranges::all_of(ListCandidateNames(host, state), [&](const std::string& name) {
        return lacks_record(name, ns_t_a) && lacks_record(name, ns_t_aaaa);
      });
  res_nclose(&state);
  return is_absent;
}

}  // namespace vantage
