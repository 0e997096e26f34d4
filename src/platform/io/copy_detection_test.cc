#include "io/copy_detection.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "io/file_primitives.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

class CopyDetectionTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(directory_); }

  FileOrigin GetOrigin() const { return ReadTracedFile(path_, 100).value().origin; }

  fs::path directory_ = fs::temp_directory_path() / fmt::format("copy-detection-{}", getpid());
  fs::path path_ = directory_ / "file";
  fs::path backup_ = directory_ / "backup";
  fs::path marker_ = directory_ / ".file.generation";
  fs::path next_marker_ = directory_ / ".file.generation-next";
};

TEST_F(CopyDetectionTest, ReadOnlyHardLinkToAnEarlierVersionIsAnUnchangedCopy) {
  ASSERT_TRUE(WriteTracedFile(path_, AsBytes("first")));
  if (GetBirthTime(path_) == 0) {
    GTEST_SKIP() << "the file system has no birth times";
  }
  fs::create_hard_link(path_, backup_);
  fs::permissions(backup_, fs::perms::owner_read);
  const Bytes content = ReadBoundedFile(backup_, 100).value();
  EXPECT_EQ(GetOrigin(), FileOrigin::kOriginal);
  // Birth times have the resolution of the kernel's tick.
  usleep(20'000);
  ASSERT_TRUE(WriteTracedFile(path_, AsBytes("second")));
  EXPECT_EQ(ReadBoundedFile(backup_, 100).value(), content);
  fs::rename(backup_, path_);
  EXPECT_EQ(GetOrigin(), FileOrigin::kCopy);
}

TEST_F(CopyDetectionTest, HardLinkToAFileWithoutATrailerKeepsItsContent) {
  ASSERT_TRUE(WriteDurableFile(path_, AsBytes("first"), ExistingFile::kRefuse));
  fs::create_hard_link(path_, backup_);
  ASSERT_TRUE(WriteTracedFile(path_, AsBytes("second")));
  EXPECT_EQ(AsText(ReadBoundedFile(backup_, 100).value()), "first");
  fs::remove(marker_);
  fs::rename(backup_, path_);
  EXPECT_EQ(GetOrigin(), FileOrigin::kCopy);
}

TEST_F(CopyDetectionTest, CrashDuringAWriteMakesNoCopy) {
  ASSERT_TRUE(WriteDurableFile(path_, AsBytes("first"), ExistingFile::kRefuse));
  fs::create_directory(next_marker_);
  EXPECT_EQ(GetOrigin(), FileOrigin::kUnknown);
  ASSERT_TRUE(WriteTracedFile(path_, AsBytes("second")));
  fs::rename(marker_, next_marker_);
  EXPECT_EQ(GetOrigin(), FileOrigin::kOriginal);
  ASSERT_TRUE(WriteTracedFile(path_, AsBytes("third")));
  EXPECT_EQ(GetOrigin(), FileOrigin::kOriginal);
}

}  // namespace
}  // namespace vantage
