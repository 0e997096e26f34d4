#include "office_load/office_process.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>
#include <stdexcept>

#include "daemon/file_state_store.h"
#include "directory/office_state.h"
#include "emulator/system.h"
#include "identity/state_directory.h"
#include "simulator/workload_application.h"

namespace vantage::testbed {
namespace {

std::filesystem::path CreateTemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "vantage-office-XXXXXX";
  CheckSystemCall(mkdtemp(path.data()) == nullptr ? -1 : 0, "create " + path);
  return path;
}

}  // namespace

OfficeProcess::OfficeProcess(const std::filesystem::path& binary, const Identity& identity,
                             const SocketAddress& address, uint16_t server_port)
    : directory_(CreateTemporaryDirectory()) {
  const Result<> result = SaveNewIdentity(directory_ / "state", identity).and_then([this] {
    FileStateStore state_store(directory_ / "state");
    return InitializeOfficeState(state_store, {.is_first_office = true});
  });
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  const std::filesystem::path config_path = directory_ / "vantage.toml";
  std::ofstream config(config_path);
  config << fmt::format("state_dir = 'state'\nlisten = '0.0.0.0:{}'\nseeds = []\n", address.port);
  // In the order of kServiceNames.
  constexpr std::array kClassNames = {"auto", "interactive", "bulk"};
  for (size_t index = 0; index < kServiceNames.size(); ++index) {
    config << fmt::format(
        "[[service]]\nname = '{}'\ntarget = '127.0.0.1:{}'\nallow = ['*']\nclass = '{}'\n",
        kServiceNames.at(index), server_port, kClassNames.at(index));
  }
  config.close();

  pid_ = CheckSystemCall(fork(), "fork");
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl(binary.c_str(), binary.c_str(), "run", "--config", config_path.c_str(), nullptr);
    _exit(1);
  }
}

OfficeProcess::~OfficeProcess() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
  std::error_code error;
  std::filesystem::remove_all(directory_, error);
}

Duration OfficeProcess::ReadCpuTime() const {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid_, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw std::runtime_error(fmt::format("cannot read the CPU time of pid={}", pid_));
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

size_t OfficeProcess::ReadResidentSize() const {
  size_t page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid_)) >> page_count >> resident_page_count;
  return resident_page_count * static_cast<size_t>(getpagesize());
}

}  // namespace vantage::testbed
