#include "io/dns_query.h"

#include <netdb.h>
#include <resolv.h>

#include <array>

namespace vantage {

bool IsAbsentFromDns(const std::string& host) {
  struct __res_state state{};
  if (res_ninit(&state) != 0) {
    return false;
  }
  const auto lacks_record = [&](int type) {
    std::array<unsigned char, NS_PACKETSZ> reply{};
    return res_nsearch(&state, host.c_str(), ns_c_in, type, reply.data(), reply.size()) < 0 &&
           (state.res_h_errno == HOST_NOT_FOUND || state.res_h_errno == NO_DATA);
  };
  const bool is_absent = lacks_record(ns_t_a) && lacks_record(ns_t_aaaa);
  res_nclose(&state);
  return is_absent;
}

}  // namespace vantage
