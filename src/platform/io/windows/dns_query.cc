#include "io/dns_query.h"

#include "io/windows/win32.h"

// It needs the declarations of win32.h.
#include <windns.h>

namespace vantage {

bool IsAbsentFromDns(const std::string& host) {
  const auto lacks_record = [&](WORD type) {
    DNS_RECORD* records = nullptr;
    const DNS_STATUS status =
        DnsQuery_UTF8(host.c_str(), type, DNS_QUERY_STANDARD, nullptr, &records, nullptr);
    DnsFree(records, DnsFreeRecordList);
    return status == DNS_ERROR_RCODE_NAME_ERROR || status == DNS_INFO_NO_RECORDS;
  };
  return lacks_record(DNS_TYPE_A) && lacks_record(DNS_TYPE_AAAA);
}

}  // namespace vantage
