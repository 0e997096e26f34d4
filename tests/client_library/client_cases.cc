// Tests the C++ client library against the daemons "london" and "home-17", whose sockets are named
// by OFFICE_SOCKET and HOME_SOCKET. HOME_PID is the home daemon's process.

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <future>
#include <random>
#include <semaphore>
#include <thread>

#include "base/units.h"
#include "client/client.h"

namespace vantage::client {
namespace {

constexpr Timeout kTimeout = 60s;
constexpr std::string_view kAddress = "notes.london";

Bytes MakeRandomBytes(size_t size, uint64_t seed) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::minstd_rand(seed + 1));
  return bytes;
}

Result<Bytes> ReadAll(Stream& stream) {
  Bytes data;
  Bytes buffer(50'000);
  while (true) {
    const Result<size_t> size = stream.Read(buffer, kTimeout);
    if (!size || *size == 0) {
      return size.map([&](size_t) { return data; });
    }
    data.insert(data.end(), buffer.begin(), buffer.begin() + *size);
  }
}

std::string ReadText(Stream& stream) {
  Bytes buffer(100);
  return std::string(AsText(ByteView(buffer).first(stream.Read(buffer, kTimeout).value())));
}

void SignalHomeDaemon(int signal_number) {
  kill(std::stoi(std::getenv("HOME_PID")), signal_number);
}

class ClientTest : public testing::Test {
 public:
  // Returns the opener's end and the acceptor's end.
  std::pair<Stream, Stream> OpenPair(ByteView early_data = {}) {
    return {home.Connect(kAddress, early_data).value(), listener.Accept(kTimeout).value()};
  }

  Client home = Client::Open(std::getenv("HOME_SOCKET")).value();
  Client office = Client::Open(std::getenv("OFFICE_SOCKET")).value();
  Listener listener = office.Listen("notes", {"group:artists"}).value();
};

TEST_F(ClientTest, CommitIsTheOnlyEvidenceOfSavedData) {
  auto [sender, receiver] = OpenPair(AsBytes("early"));
  EXPECT_EQ(receiver.GetPeer().name, "home-17");
  EXPECT_EQ(receiver.GetPeer().groups, std::vector<std::string>{"artists"});
  ASSERT_TRUE(sender.Write(AsBytes(" late")));
  sender.ShutdownWrite();
  EXPECT_EQ(sender.Write(AsBytes("more")).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(receiver.Commit(1).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(AsText(ReadAll(receiver).value()), "early late");
  EXPECT_EQ(sender.WaitCommitted(1, 200ms).error().code, ErrorCode::kTimeout);
  EXPECT_FALSE(sender.GetError());

  ASSERT_TRUE(receiver.Commit(5));
  receiver.Close();
  EXPECT_TRUE(sender.WaitCommitted(5, kTimeout));
  EXPECT_EQ(sender.WaitCommitted(6, kTimeout).error().code, ErrorCode::kReset);
}

TEST_F(ClientTest, RefusalIsSafeToRetry) {
  Stream stream = home.Connect("other.london", AsBytes("request")).value();
  const Error error = ReadAll(stream).error();
  EXPECT_EQ(error.code, ErrorCode::kUnknownService);
  EXPECT_FALSE(error.peer_may_have_data);
  EXPECT_EQ(stream.WaitCommitted(1, kTimeout).error().code, ErrorCode::kUnknownService);
  EXPECT_FALSE(stream.WaitCommitted(0, kTimeout));
  EXPECT_FALSE(home.Connect(kAddress, Bytes(Client::kMaxEarlyDataSize + 1)));
  EXPECT_FALSE(office.Listen("other", {}));
}

TEST_F(ClientTest, ArgumentErrorOfAnOpenStreamIsNotSafeToRetry) {
  auto [sender, receiver] = OpenPair(AsBytes("request"));
  EXPECT_TRUE(sender.Read({}).error().peer_may_have_data);
  EXPECT_TRUE(sender.Commit(1).error().peer_may_have_data);
}

TEST_F(ClientTest, ForkedChildGetsErrorsAndLeavesTheParentUnaffected) {
  std::optional<Stream> sender =
      Client::Open(std::getenv("HOME_SOCKET"))->Connect(kAddress).value();
  Stream receiver = listener.Accept(kTimeout).value();
  const pid_t child = fork();
  if (child == 0) {
    const bool has_failed = !sender->Write(AsBytes("child")) && !home.Connect(kAddress);
    sender.reset();
    _exit(has_failed ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  ASSERT_TRUE(sender->Write(AsBytes("parent")));
  ASSERT_TRUE(sender->Close());
  EXPECT_EQ(AsText(ReadAll(receiver).value()), "parent");
}

TEST_F(ClientTest, DestructorResetsUnlessWritingHasEnded) {
  Stream abandoned = OpenPair(AsBytes("incomplete")).second;
  EXPECT_EQ(ReadAll(abandoned).error().code, ErrorCode::kReset);

  home.Connect(kAddress, AsBytes("complete"))->ShutdownWrite();
  Stream finished = listener.Accept(kTimeout).value();
  EXPECT_EQ(AsText(ReadAll(finished).value()), "complete");
}

TEST_F(ClientTest, ReplySurvivesAnUnreadUpload) {
  auto [requester, responder] = OpenPair();
  ASSERT_TRUE(responder.Write(AsBytes("too large")));
  responder.Close();
  EXPECT_EQ(requester.Write(Bytes(10'000'000), kTimeout).error().code, ErrorCode::kReset);
  EXPECT_EQ(AsText(ReadAll(requester).value()), "too large");
}

TEST_F(ClientTest, CloseUnblocksOtherThreads) {
  std::pair<Stream, Stream> streams = OpenPair();
  auto reading = std::async(std::launch::async, [&] { return ReadAll(streams.first); });
  auto accepting = std::async(std::launch::async, [&] { return listener.Accept(kTimeout); });
  EXPECT_EQ(reading.wait_for(100ms), std::future_status::timeout);
  streams.first.Close();
  listener.Close();
  EXPECT_EQ(reading.get().error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(accepting.get().error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ClientTest, ThreadsShareOneClient) {
  const auto echo = [this] {
    Stream stream = listener.Accept(kTimeout).value();
    EXPECT_TRUE(stream.Write(ReadAll(stream).value(), kTimeout));
    stream.Close();
  };
  const auto request = [this](int index) {
    const Bytes data = MakeRandomBytes(index * 40'001, index);
    Stream stream = home.Connect(kAddress).value();
    EXPECT_TRUE(stream.Write(data, kTimeout));
    stream.ShutdownWrite();
    EXPECT_TRUE(ReadAll(stream).value() == data) << index;
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < 32; ++index) {
    threads.emplace_back(echo);
    threads.emplace_back(request, index);
  }
}

TEST_F(ClientTest, CallsNeedNoAnswerFromAPausedDaemon) {
  SignalHomeDaemon(SIGSTOP);
  const Bytes data = MakeRandomBytes(Client::kMaxEarlyDataSize, 1);
  // Together they exceed the socket's buffer.
  for (int index = 0; index < 8; ++index) {
    Stream stream = home.Connect(kAddress, data).value();
    EXPECT_EQ(stream.Write(data, 10ms).error().code, ErrorCode::kTimeout);
    stream.Close();
  }
  EXPECT_EQ(home.Call("status", "{}", 10ms).error().code, ErrorCode::kTimeout);
  SignalHomeDaemon(SIGCONT);
  for (int index = 0; index < 8; ++index) {
    Stream stream = listener.Accept(kTimeout).value();
    EXPECT_TRUE(ReadAll(stream).value() == data);
  }
}

TEST_F(ClientTest, ClosedStreamsAreDeliveredIfTheProcessExitsAtOnce) {
  constexpr int kStreamCount = 50;
  const Bytes data = MakeRandomBytes(100'000, 1);
  if (fork() == 0) {
    Client client = Client::Open(std::getenv("HOME_SOCKET")).value();
    std::vector<Stream> streams;
    // The pause makes the frames exceed the socket's buffer.
    SignalHomeDaemon(SIGSTOP);
    std::generate_n(std::back_inserter(streams), kStreamCount,
                    [&] { return client.Connect(kAddress, data).value(); });
    SignalHomeDaemon(SIGCONT);
    _exit(std::ranges::all_of(streams, [](Stream& stream) { return stream.Close().has_value(); })
              ? 0
              : 1);
  }
  int status = 0;
  ASSERT_GT(wait(&status), 0);
  ASSERT_EQ(status, 0);
  for (int index = 0; index < kStreamCount; ++index) {
    Stream stream = listener.Accept(kTimeout).value();
    EXPECT_TRUE(ReadAll(stream).value() == data);
  }
}

TEST_F(ClientTest, EventCallbackReportsReadableData) {
  auto [sender, receiver] = OpenPair();
  const auto events = std::make_shared<std::counting_semaphore<>>(0);
  receiver.SetEventCallback([events] { events->release(); });
  Bytes buffer(10);
  EXPECT_EQ(receiver.Read(buffer, 0s).error().code, ErrorCode::kTimeout);
  ASSERT_TRUE(sender.Write(AsBytes("ping"), 0s));
  ASSERT_TRUE(events->try_acquire_for(kTimeout));
  EXPECT_EQ(receiver.Read(buffer, 0s).value(), 4);
}

TEST_F(ClientTest, OneProcessHolds75000StreamsWithFewDescriptors) {
  constexpr size_t kStreamCount = 75'000;
  constexpr size_t kBatchSize = 250;
  constexpr rlimit kDescriptorLimit{.rlim_cur = 64, .rlim_max = 64};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &kDescriptorLimit), 0);
  std::vector<Stream> opened;
  std::vector<Stream> accepted;
  while (opened.size() < kStreamCount) {
    for (size_t count = 0; count < kBatchSize; ++count) {
      opened.push_back(home.Connect(kAddress, AsBytes(std::to_string(opened.size()))).value());
    }
    while (accepted.size() < opened.size()) {
      Result<Stream> stream = listener.Accept(kTimeout);
      ASSERT_TRUE(stream) << "accepted_count=" << accepted.size();
      accepted.push_back(std::move(*stream));
    }
  }
  for (size_t start = 0; start < kStreamCount; start += kBatchSize) {
    std::vector<std::string> indexes;
    for (Stream& stream : std::span(accepted).subspan(start, kBatchSize)) {
      ASSERT_TRUE(stream.Write(AsBytes(indexes.emplace_back(ReadText(stream)))));
    }
    for (const std::string& index : indexes) {
      ASSERT_EQ(ReadText(opened.at(std::stoi(index))), index);
    }
  }
}

// The last case, because it ends the daemon.
TEST_F(ClientTest, KilledDaemonIsNeverACleanEnd) {
  auto [stream, accepted] = OpenPair(AsBytes("request"));
  SignalHomeDaemon(SIGKILL);
  const Error error = ReadAll(stream).error();
  EXPECT_EQ(error.code, ErrorCode::kReset);
  EXPECT_TRUE(error.peer_may_have_data);
  EXPECT_FALSE(stream.WaitCommitted(1, kTimeout));
  EXPECT_FALSE(stream.Close());
  EXPECT_EQ(home.Connect(kAddress).error().code, ErrorCode::kUnreachable);
}

}  // namespace
}  // namespace vantage::client
