#include "io/windows/service.h"

#include <array>
#include <atomic>
#include <cerrno>
#include <memory>

#include "io/durable_file.h"
#include "io/host_info.h"
#include "io/service_manager.h"
#include "io/standard_streams.h"
#include "io/windows/security.h"

namespace vantage {
namespace {

constexpr const wchar_t* kServiceName = L"Vantage";
// Covers the longest start and the longest drain.
constexpr DWORD kTransitionTimeoutMilliseconds = 30'000;
constexpr DWORD kRestartDelayMilliseconds = 1000;

using ServiceHandle =
    std::unique_ptr<std::remove_pointer_t<SC_HANDLE>, decltype(&CloseServiceHandle)>;

// The callbacks of the service control manager take no context.
const std::function<Result<>()>* service_function = nullptr;
std::atomic<SERVICE_STATUS_HANDLE> status_handle = nullptr;

void ReportStatus(DWORD state, DWORD exit_code = 0) {
  const bool is_running = state == SERVICE_RUNNING;
  SERVICE_STATUS status{
      .dwServiceType = SERVICE_WIN32_OWN_PROCESS,
      .dwCurrentState = state,
      .dwControlsAccepted = is_running ? DWORD{SERVICE_ACCEPT_STOP | SERVICE_ACCEPT_SHUTDOWN} : 0,
      .dwWin32ExitCode = exit_code != 0 ? DWORD{ERROR_SERVICE_SPECIFIC_ERROR} : 0,
      .dwServiceSpecificExitCode = exit_code,
      .dwWaitHint = is_running ? 0 : kTransitionTimeoutMilliseconds};
  if (status_handle != nullptr) {
    SetServiceStatus(status_handle, &status);
  }
}

void WINAPI HandleControl(DWORD control) {
  if (control == SERVICE_CONTROL_STOP || control == SERVICE_CONTROL_SHUTDOWN) {
    ReportStatus(SERVICE_STOP_PENDING);
    RaiseStopSignal();
  }
}

void WINAPI RunService(DWORD /*argument_count*/, wchar_t** /*arguments*/) {
  status_handle = RegisterServiceCtrlHandlerW(kServiceName, HandleControl);
  ReportStatus(SERVICE_START_PENDING);
  RedirectStandardError(std::filesystem::path(GetInstallation().state_directory) / "service.log");
  const Result<> result = (*service_function)();
  if (!result) {
    WriteStandardError(fmt::format("vantage: {}\n", result.error().message));
    // The manager restarts only a service that ends without a report, which would not cure a bad
    // configuration.
    if (result.error().code != ErrorCode::kInvalidArgument) {
      ExitProcess(1);
    }
  }
  ReportStatus(SERVICE_STOPPED, result ? 0 : 2);
}

Result<> CreateUserGroup() {
  std::wstring name = kUserGroupName;
  std::wstring comment = L"May use the mesh through the Vantage service";
  LOCALGROUP_INFO_1 group{name.data(), comment.data()};
  const DWORD error = NetLocalGroupAdd(nullptr, 1, reinterpret_cast<BYTE*>(&group), nullptr);
  if (error != NERR_Success && error != NERR_GroupExists && error != ERROR_ALIAS_EXISTS) {
    SetErrorNumber(error);
    return MakeSystemError("cannot create the group of users", errno);
  }
  return {};
}

}  // namespace

Result<> RunAsService(const std::function<Result<>()>& run_daemon) {
  service_function = &run_daemon;
  std::wstring name(kServiceName);
  const std::array<SERVICE_TABLE_ENTRYW, 2> table = {{{name.data(), RunService}}};
  if (!CheckWin32Call(StartServiceCtrlDispatcherW(table.data()))) {
    return MakeSystemError("only the service control manager can run the service", errno);
  }
  return {};
}

Result<> ConfigureService() {
  const ServiceHandle manager(OpenSCManagerW(nullptr, nullptr, SC_MANAGER_CONNECT),
                              CloseServiceHandle);
  const ServiceHandle service(
      OpenServiceW(manager.get(), kServiceName, SERVICE_CHANGE_CONFIG | SERVICE_START),
      CloseServiceHandle);
  // The last action repeats.
  SC_ACTION restart{SC_ACTION_RESTART, kRestartDelayMilliseconds};
  SERVICE_FAILURE_ACTIONSW actions{
      .dwResetPeriod = INFINITE, .cActions = 1, .lpsaActions = &restart};
  if (!CheckWin32Call(service && ChangeServiceConfig2W(service.get(),
                                                       SERVICE_CONFIG_FAILURE_ACTIONS, &actions))) {
    return MakeSystemError("cannot configure the service", errno);
  }
  return CreateUserGroup().map([&] {
    // A bad configuration is in the service's log, and must not undo an upgrade.
    if (IsExistingPath(GetInstallation().config_path)) {
      StartServiceW(service.get(), 0, nullptr);
    }
  });
}

void NotifyServiceManager(ServiceState state) {
  ReportStatus(state == ServiceState::kStopping ? SERVICE_STOP_PENDING : SERVICE_RUNNING);
}

std::optional<Duration> GetWatchdogTimeout() { return std::nullopt; }

}  // namespace vantage
