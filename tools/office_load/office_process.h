#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "base/address.h"
#include "base/units.h"
#include "membership/identity.h"

namespace vantage::testbed {

// A `vantage run` process with default settings, in the calling thread's network namespace. It is
// killed with this object or that thread.
class OfficeProcess {
 public:
  // The daemon `binary` listens at `address`, and offers the workload's services from the loopback
  // port `server_port`. Throws std::exception on failure.
  OfficeProcess(const std::filesystem::path& binary, const Identity& identity,
                const SocketAddress& address, uint16_t server_port);
  OfficeProcess(const OfficeProcess&) = delete;
  OfficeProcess& operator=(const OfficeProcess&) = delete;
  ~OfficeProcess();

  pid_t GetPid() const { return pid_; }
  // Of all threads, in user and kernel mode.
  Duration ReadCpuTime() const;
  size_t ReadResidentSize() const;

 private:
  std::filesystem::path directory_;
  pid_t pid_ = 0;
};

}  // namespace vantage::testbed
