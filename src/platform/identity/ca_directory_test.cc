#include "identity/ca_directory.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cstdlib>
#include <thread>

#include "identity/state_directory.h"
#include "io/durable_file.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr WallTime kNow(500000h);

class CaDirectoryTest : public testing::Test {
 protected:
  ~CaDirectoryTest() override { fs::remove_all(directory_); }

  static fs::path CreateTemporaryDirectory() {
    std::string path = testing::TempDir() + "vantage-ca-XXXXXX";
    CheckInvariant(mkdtemp(path.data()) != nullptr, "mkdtemp succeeds");
    return path;
  }
  Result<Identity> IssueInto(std::string_view output_name, const IssueOptions& options,
                             WallTime now = kNow) {
    return IssueIdentity(ca_directory_, options, directory_ / output_name, now, random_);
  }

  SeededRandom random_{1};
  fs::path directory_ = CreateTemporaryDirectory();
  fs::path ca_directory_ = directory_ / "nested/ca/";
  VerifyingKey ca_key_ = InitCa(ca_directory_, random_).value();
};

TEST_F(CaDirectoryTest, IssuedIdentityLoadsAndFilesArePrivate) {
  const Identity issued = IssueInto("a", {.name = "London", .role = Role::kOffice}).value();
  const Identity loaded = LoadIdentity(directory_ / "a").value();
  EXPECT_EQ(loaded.certificate, issued.certificate);
  EXPECT_EQ(loaded.ca_key, ca_key_);
  EXPECT_FALSE(loaded.issuer);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory_)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms(entry.is_directory() ? 0700 : 0600)) << entry;
  }
}

TEST_F(CaDirectoryTest, ExpiryFreesOnlyANameThatIsNotRenewable) {
  const WallTime later = kNow + std::chrono::days(1000);
  ASSERT_TRUE(IssueInto("a", {.name = "renewed"}));
  EXPECT_FALSE(IssueInto("b", {.name = "renewed"}, later));
  ASSERT_TRUE(IssueInto("c", {.name = "contractor", .is_renewable = false}));
  EXPECT_TRUE(IssueInto("d", {.name = "contractor"}, later));
}

TEST_F(CaDirectoryTest, NeverOverwritesAKey) {
  EXPECT_THAT(InitCa(ca_directory_, random_).error().message, HasSubstr("already holds a CA"));
  EXPECT_FALSE(WriteDurableFile(ca_directory_ / "root.key", {}, ExistingFile::kRefuse));
  EXPECT_THAT(std::vector<fs::path>(fs::directory_iterator(ca_directory_), {}),
              testing::UnorderedElementsAre(ca_directory_ / "root.key", ca_directory_ / "origin",
                                            ca_directory_ / ".origin.generation"));
  EXPECT_EQ(LoadRootIssuer(ca_directory_).value().key.GetVerifyingKey(), ca_key_);

  EXPECT_TRUE(IssueInto("a", {.name = "a"}));
  EXPECT_THAT(IssueInto("a", {.name = "b"}).error().message, HasSubstr("already holds"));
  EXPECT_FALSE(UpdateIdentity(directory_ / "a", IssueInto("b", {.name = "b"}).value()));
  EXPECT_EQ(LoadIdentity(directory_ / "a").value().certificate.name, "a");
}

TEST_F(CaDirectoryTest, FailedIssueDoesNotReserveTheName) {
  EXPECT_FALSE(IssueInto("nested/ca/root.key/a", {.name = "a"}));
  EXPECT_FALSE(IssueInto("a", {.name = "a", .with_intermediate = true}));
  EXPECT_FALSE(IssueInto("a", {.name = "../a"}));
  EXPECT_TRUE(IssueInto("a", {.name = "a"}));
}

TEST_F(CaDirectoryTest, NameIsReusableAfterRevocationWhateverTheClockSays) {
  const Identity first = IssueInto("first", {.name = "a"}).value();
  EXPECT_THAT(IssueInto("second", {.name = "A"}).error().message, HasSubstr("revoke it first"));

  RevocationSet revocations;
  EXPECT_TRUE(revocations.Insert(CreateRevocation(ca_directory_, {"A", kNow - 1h}).value()));
  const Identity second = IssueInto("second", {.name = "a"}, kNow - 2h).value();
  EXPECT_TRUE(revocations.IsRevoked(first.certificate));
  EXPECT_FALSE(revocations.IsRevoked(second.certificate));
}

TEST_F(CaDirectoryTest, RevocationThatEndsChangesStaysRecordedAfterTheNameIsReused) {
  EXPECT_TRUE(IssueInto("first", {.name = "a", .role = Role::kOffice}));
  const Revocation first = CreateRevocation(ca_directory_, {"a", kNow}).value();
  EXPECT_TRUE(HasEndedChanges(ca_directory_, "a"));
  EXPECT_TRUE(IssueInto("second", {.name = "a", .role = Role::kOffice}));
  EXPECT_FALSE(HasEndedChanges(ca_directory_, "a"));
  Revocation second{"a", kNow + 1h};
  second.keeps_changes = true;
  EXPECT_TRUE(CreateRevocation(ca_directory_, second));

  std::vector<Revocation> recorded;
  for (const fs::path& path : fs::directory_iterator(ca_directory_ / "revoked")) {
    EXPECT_TRUE(IsDistributedRevocation(path));
    recorded.push_back(ReadRevocationFile(path).value());
  }
  EXPECT_THAT(recorded, testing::Contains(first));
}

TEST_F(CaDirectoryTest, ConcurrentIssuesOfOneNameYieldOneIdentity) {
  std::atomic<int> success_count = 0;
  std::vector<std::jthread> threads(8);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      SeededRandom random(100 + index);
      if (IssueIdentity(ca_directory_, {.name = "a"}, directory_ / std::to_string(index), kNow,
                        random)) {
        ++success_count;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(success_count, 1);
}

TEST_F(CaDirectoryTest, OfficeReceivesAnIntermediateOnRequest) {
  EXPECT_TRUE(IssueInto("a", {.name = "a", .role = Role::kOffice, .with_intermediate = true}));
  EXPECT_TRUE(LoadIdentity(directory_ / "a").value().issuer);

  EXPECT_TRUE(IssueInto("b", {.name = "b", .role = Role::kOffice}));
  EXPECT_TRUE(AddIntermediate(ca_directory_, directory_ / "b", kNow, random_));
  EXPECT_TRUE(LoadIdentity(directory_ / "b").value().issuer);
  EXPECT_TRUE(CreateRevocation(ca_directory_, {"b", kNow}));
  EXPECT_FALSE(AddIntermediate(ca_directory_, directory_ / "b", kNow, random_));
}

TEST_F(CaDirectoryTest, ReportsMissingAndDamagedFiles) {
  EXPECT_THAT(LoadIdentity(directory_ / "a").error().message, HasSubstr("vantage ca issue"));
  EXPECT_THAT(LoadRootIssuer(directory_).error().message, HasSubstr("vantage ca init"));

  EXPECT_TRUE(IssueInto("a", {.name = "a"}));
  const fs::path path = directory_ / "a/identity.key";
  Bytes content = ReadBoundedFile(path, 4096).value();
  const auto get_load_error = [&](ByteView damaged) {
    EXPECT_TRUE(WriteDurableFile(path, damaged, ExistingFile::kReplace));
    const Result<Identity> identity = LoadIdentity(directory_ / "a");
    return identity ? "" : identity.error().message;
  };
  EXPECT_THAT(get_load_error({}), HasSubstr("unsupported format"));
  EXPECT_THAT(get_load_error(AsBytes("vantage identity 3\n")), HasSubstr("unsupported format"));
  EXPECT_THAT(get_load_error(ByteView(content).first(25)), HasSubstr("corrupt"));
  EXPECT_THAT(get_load_error(Bytes(5000)), HasSubstr("too large"));
  content[30] ^= 1;
  EXPECT_THAT(get_load_error(content), HasSubstr("corrupt"));
}

}  // namespace
}  // namespace vantage
