#include "transfer/path_inspector.h"

#include <chrono>
#include <condition_variable>

#include "config/config.h"
#include "file_system/native_file_system.h"
#include "io/mount_table.h"
#include "io/system.h"
#include "transfer/file_operations.h"

namespace vantage::transfer {

struct PathInspector::PathState {
  std::mutex mutex;
  std::condition_variable answered;
  // Present while a call is running.
  std::optional<std::chrono::steady_clock::time_point> deadline;
  uint64_t answer_count = 0;
  Answer answer;
  Instant answer_time = kDistantPast;
};

Result<std::optional<FileStatus>> PathInspector::InspectPath(const std::filesystem::path& path) {
  return GetAnswer(path, 0s).map([](const Answer& answer) { return answer.status; });
}

Result<std::vector<std::filesystem::path>> PathInspector::ListAliases(
    const std::filesystem::path& path) {
  constexpr Duration kMaxAliasAge = 2s;
  return GetAnswer(path, kMaxAliasAge).map([&](Answer answer) {
    answer.aliases.push_back(path);
    return std::move(answer.aliases);
  });
}

Result<PathInspector::Answer> PathInspector::GetAnswer(const std::filesystem::path& path,
                                                       Duration max_age) {
  std::unique_lock table_lock(mutex_);
  const std::shared_ptr<PathState> state =
      states_.try_emplace(path, std::make_shared<PathState>()).first->second;
  table_lock.unlock();
  std::unique_lock lock(state->mutex);
  if (ReadMonotonicClock() < state->answer_time + max_age) {
    return state->answer;
  }
  if (!state->deadline) {
    std::jthread thread = TryStartThread([state, path](const std::stop_token&) {
      const Result<FileStatus> status = InspectDirectory(GetNativeFileSystem(), path);
      Answer answer{status ? std::optional(*status) : std::nullopt, ListPathAliases(path)};
      const std::lock_guard answer_lock(state->mutex);
      state->answer = std::move(answer);
      state->answer_time = ReadMonotonicClock();
      state->deadline.reset();
      ++state->answer_count;
      state->answered.notify_all();
    });
    if (!thread.joinable()) {
      return MakeError(ErrorCode::kOverloaded, "cannot start a thread");
    }
    thread.detach();
    state->deadline = std::chrono::steady_clock::now() + kShareTimeout;
  }
  const auto deadline = *state->deadline;
  state->answered.wait_until(
      lock, deadline, [&, count = state->answer_count] { return state->answer_count != count; });
  return state->answer;
}

}  // namespace vantage::transfer
