#include "transfer/path_inspector.h"

#include <chrono>
#include <condition_variable>

#include "config/config.h"
#include "file_system/native_file_system.h"
#include "io/mount_table.h"
#include "io/system.h"
#include "transfer/file_operations.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {

struct PathInspector::PathState {
  std::mutex mutex;
  std::condition_variable answered;
  // Present while a call is running.
  std::optional<std::chrono::steady_clock::time_point> start_time;
  uint64_t answer_count = 0;
  Answer answer;
  Instant answer_time = kDistantPast;
};

Result<std::optional<FileStatus>> PathInspector::InspectPath(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const AnswerWaiter wait_for_answer, StartInspection(path, 0s));
  return wait_for_answer(kShareTimeout).status;
}

Result<std::vector<std::vector<std::filesystem::path>>> PathInspector::ListAliases(
    const std::vector<std::filesystem::path>& paths) {
  constexpr Duration kMaxAliasAge = 2s;
  constexpr Duration kRefreshTimeout = 100ms;
  std::vector<AnswerWaiter> waiters;
  for (const std::filesystem::path& path : paths) {
    ASSIGN_OR_RETURN(waiters.emplace_back(), StartInspection(path, kMaxAliasAge));
  }
  std::vector<std::vector<std::filesystem::path>> aliases;
  for (size_t index = 0; index < paths.size(); ++index) {
    aliases.push_back(waiters[index](kRefreshTimeout).aliases);
    aliases.back().push_back(paths[index]);
  }
  return aliases;
}

Result<PathInspector::AnswerWaiter> PathInspector::StartInspection(
    const std::filesystem::path& path, Duration max_age) {
  std::unique_lock table_lock(mutex_);
  const std::shared_ptr<PathState> state =
      states_.try_emplace(path, std::make_shared<PathState>()).first->second;
  table_lock.unlock();
  const std::lock_guard lock(state->mutex);
  if (ReadMonotonicClock() < state->answer_time + max_age) {
    return [answer = state->answer](Duration) { return answer; };
  }
  if (!state->start_time) {
    std::jthread thread = TryStartThread([state, path](const std::stop_token&) {
      const Result<FileStatus> status = InspectDirectory(GetNativeFileSystem(), path);
      Answer answer{status ? std::optional(*status) : std::nullopt, ListPathAliases(path)};
      const std::lock_guard answer_lock(state->mutex);
      state->answer = std::move(answer);
      state->answer_time = ReadMonotonicClock();
      state->start_time.reset();
      ++state->answer_count;
      state->answered.notify_all();
    });
    if (!thread.joinable()) {
      return MakeError(ErrorCode::kOverloaded, "cannot start a thread");
    }
    thread.detach();
    state->start_time = std::chrono::steady_clock::now();
  }
  return [state, start_time = *state->start_time,
          count = state->answer_count](Duration refresh_timeout) {
    std::unique_lock wait_lock(state->mutex);
    state->answered.wait_until(wait_lock,
                               start_time + (count == 0 ? kShareTimeout : refresh_timeout),
                               [&] { return state->answer_count != count; });
    return state->answer;
  };
}

}  // namespace vantage::transfer
