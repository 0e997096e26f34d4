#include "daemon/access_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "io/durable_file.h"
#include "io/test_loop.h"

namespace vantage {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr StreamAccess kAccess{.member = "home-17", .service = "web", .is_accepted = true};

class AccessLogTest : public testing::Test {
 protected:
  AccessLogTest() { std::filesystem::create_directory(directory); }
  ~AccessLogTest() override {
    log.reset();
    std::filesystem::remove_all(directory);
  }

  std::string ReadLog(const std::string& suffix = "") const {
    return std::string(
        AsText(ReadBoundedFile(path.string() + suffix, SIZE_MAX / 2).value_or(Bytes())));
  }

  const std::filesystem::path directory = testing::TempDir() + fmt::format("access-{}", getpid());
  const std::filesystem::path path = directory / "access.log";
  EventLoop loop;
  std::optional<AccessLog> log{std::in_place, loop, path, /*max_size=*/1 << 30};
};

TEST_F(AccessLogTest, ServiceNameCannotForgeALineOrAField) {
  const Error error{ErrorCode::kUnknownService};
  log->Record({.member = "home-17",
               .service = "a\" result=ok\n\x1b",
               .error = &error,
               .received_bytes = 1,
               .sent_bytes = 2});
  log.reset();
  EXPECT_THAT(ReadLog(), EndsWith(R"(Z member="home-17" service="a\x22 result=ok\x0a\x1b" )"
                                  "result=unknown_service accepted=false received_bytes=1 "
                                  "sent_bytes=2\n"));
}

constexpr int64_t kStreamCount = 100'000;

TEST_F(AccessLogTest, KeepsEveryLineOfABurstInOneTurn) {
  for (int64_t index = 0; index < kStreamCount; ++index) {
    log->Record(kAccess);
  }
  log.reset();
  EXPECT_EQ(std::ranges::count(ReadLog(), '\n'), kStreamCount);
}

TEST_F(AccessLogTest, CountsTheLinesBeyondAFullBatch) {
  log->SetMaxSize(2 * AccessLog::kMaxBacklogSize);
  for (int64_t index = 0; index < kStreamCount; ++index) {
    log->Record(kAccess);
  }
  log.reset();
  const std::string text = ReadLog(".1");
  EXPECT_LT(text.size(), AccessLog::kMaxBacklogSize + 200);
  const int64_t logged_count = std::ranges::count(text, '\n') - 1;
  EXPECT_THAT(text, EndsWith(fmt::format(" dropped_count={}\n", kStreamCount - logged_count)));
}

TEST_F(AccessLogTest, CountsTheLinesBeyondTheBacklogWhileTheDiskIsBehind) {
  // A write's completion needs a turn of the loop, so the first batch stays in flight.
  const auto run_write_timer = [&] {
    Runtime& runtime = loop.GetRuntime();
    runtime.SetTime(runtime.GetNextDeadline(), runtime.GetWallTime());
    runtime.RunExpiredTimers();
  };
  log->Record(kAccess);
  run_write_timer();
  log->Record(kAccess);
  run_write_timer();
  for (int64_t index = 2; index < kStreamCount; ++index) {
    log->Record(kAccess);
  }
  log.reset();
  const std::string text = ReadLog();
  EXPECT_LT(text.size(), AccessLog::kMaxBacklogSize + 300);
  const int64_t logged_count = std::ranges::count(text, '\n') - 1;
  EXPECT_THAT(text, EndsWith(fmt::format(" dropped_count={}\n", kStreamCount - logged_count)));
}

TEST_F(AccessLogTest, BurstStaysWithinTheMaxSize) {
  constexpr size_t kMaxSize = 1 << 20;
  log->SetMaxSize(kMaxSize);
  for (int64_t index = 0; index < kStreamCount; ++index) {
    log->Record(kAccess);
  }
  log.reset();
  EXPECT_LE(ReadLog(".1").size() + ReadLog().size(), kMaxSize + 2000);
  EXPECT_THAT(ReadLog(".1"), EndsWith("\n"));
  EXPECT_THAT(ReadLog(".1") + ReadLog(), HasSubstr("dropped_count="));
}

TEST_F(AccessLogTest, KeepsTheLatestTwoFiles) {
  log->SetMaxSize(300);
  for (const char* service : {"first", "second"}) {
    log->Record({.service = service});
    log->Record({.service = service});
    ASSERT_TRUE(
        RunLoopUntil(loop, [&] { return ReadLog(".1").find(service) != std::string::npos; }));
  }
  log->Record(kAccess);
  log.reset();
  EXPECT_THAT(ReadLog(), HasSubstr("web"));
  EXPECT_EQ(std::ranges::count(ReadLog(".1") + ReadLog(), '\n'), 3);
}

}  // namespace
}  // namespace vantage
