#include "transfer/source.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>

#include "file_system/native_file_system.h"
#include "transfer/chunk_reader.h"

namespace vantage::transfer {
namespace {

class SourceTest : public testing::Test {
 protected:
  SourceTest() { std::filesystem::create_directories(directory_ / "tree"); }
  ~SourceTest() override { std::filesystem::remove_all(directory_); }

  // Returns the file's digest.
  Sha256Digest WriteRandomFile(const std::string& name, size_t size) {
    std::string content(size, '\0');
    std::ranges::generate(content, [this] { return static_cast<char>(random_()); });
    std::ofstream(directory_ / "tree" / name) << content;
    return ComputeFileDigest(AsBytes(content));
  }

  Result<SourceSnapshot> TakeSnapshot(const std::function<Result<>()>& check_cancellation) {
    FileSystem& file_system = GetNativeFileSystem();
    const auto root = file_system.OpenRoot(directory_, "", Confinement::kBeneath).value();
    return Source::Open(file_system, root, "tree")->TakeSnapshot({}, cache_, check_cancellation);
  }

  const std::filesystem::path directory_ = fmt::format("{}source-{}", testing::TempDir(), getpid());
  TransferCache cache_{directory_};
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp,cert-msc32-c)
};

TEST_F(SourceTest, ThreadsAndCacheGiveTheDigestsOfOnePass) {
  std::vector<size_t> sizes = {0, kMinChunkSize, kMinChunkSize + 1, 8 * kMaxChunkSize, 9'000'000};
  sizes.resize(600, 100);
  std::map<std::string, Sha256Digest> expected_digests;
  for (const size_t size : sizes) {
    const std::string name = std::to_string(expected_digests.size());
    expected_digests[name] = WriteRandomFile(name, size);
  }
  GetNativeFileSystem().Sleep(ChunkReader::kMinChangeAge);
  for (int scan_count = 0; scan_count < 2; ++scan_count) {
    const SourceSnapshot snapshot = TakeSnapshot([] { return Result<>(); }).value();
    std::map<std::string, Sha256Digest> digests;
    ASSERT_TRUE(snapshot.manifest.VisitChildren("", [&](const Entry& file) {
      digests[file.path] = file.digest;
      return Result<>();
    }));
    EXPECT_EQ(digests, expected_digests);
  }
}

TEST_F(SourceTest, ChangeOfAHashedFileIsAnError) {
  WriteRandomFile("a", 9'000'000);
  // The calls for the root, "a" and its first segment precede the change.
  int call_count = 0;
  const Result<SourceSnapshot> snapshot = TakeSnapshot([&] {
    if (++call_count == 4) {
      std::fstream(directory_ / "tree/a") << "changed";
    }
    return Result<>();
  });
  ASSERT_FALSE(snapshot);
  EXPECT_TRUE(snapshot.error().message.ends_with("changed during the transfer"));
}

}  // namespace
}  // namespace vantage::transfer
