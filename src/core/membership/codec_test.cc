#include <gtest/gtest.h>

#include <functional>

#include "membership/member_record.h"
#include "membership/revocation.h"
#include "membership/test_authority.h"

namespace vantage {
namespace {

// Seeded properties of each signed format: it round-trips with extensions that this version does
// not know, stays within its size limit, and is rejected after any modification.
class MembershipCodecTest : public testing::TestWithParam<uint64_t> {
 protected:
  std::string DrawName(size_t max_size = kMaxNameSize) {
    std::string name(1 + (random_() % max_size), 'a');
    for (char& character : name) {
      character = static_cast<char>('a' + (random_() % 26));
    }
    return name;
  }

  // The tags are unknown to this version.
  Extensions DrawExtensions() {
    Extensions extensions;
    for (uint64_t count = random_() % 3; count > 0; --count) {
      extensions[100 + (random_() % 100)] = CopyBytes(AsBytes(DrawName(6)));
    }
    return extensions;
  }

  Identity DrawIdentity() {
    CertificateClaims claims{.name = DrawName(),
                             .groups = std::vector<std::string>(random_() % 5),
                             .issued_at = WallTime(std::chrono::seconds(random_() >> 32)),
                             .expires_at = WallTime(std::chrono::seconds(random_() >> 24)),
                             .is_renewable = random_() % 2 == 0,
                             .unknown_extensions = DrawExtensions()};
    if (random_() % 2 == 0) {
      claims.invitation_use = {random_(), static_cast<uint16_t>(random_())};
    }
    std::ranges::generate(claims.groups, [this] { return DrawName(16); });
    Identity identity = GenerateIdentity(issuer_, ca_key_, claims, random_).value();
    EXPECT_EQ(identity.certificate.is_renewable, claims.is_renewable);
    EXPECT_EQ(identity.certificate.invitation_use, claims.invitation_use);
    EXPECT_EQ(identity.certificate.unknown_extensions, claims.unknown_extensions);
    EXPECT_EQ(identity.certificate.intermediate, issuer_.intermediate);
    return identity;
  }

  RecordContent DrawContent() {
    RecordContent content{.version = random_() >> (1 + (random_() % 63)),
                          .incarnation = random_(),
                          .setup_key = {random_.DrawBytes<kPublicKeySize>()},
                          .next_setup_key = {random_.DrawBytes<kPublicKeySize>()},
                          .addresses = std::vector<SocketAddress>(random_() % 7),
                          .rendezvous_offices = std::vector<NodeId>(random_() % 6),
                          .services = std::vector<std::string>(random_() % 40),
                          .relay_enabled = random_() % 2 == 0,
                          .software_version = DrawName(),
                          .features = random_() >> (1 + (random_() % 63)),
                          .unknown_extensions = DrawExtensions()};
    std::ranges::generate(content.addresses, [this] {
      const auto port = static_cast<uint16_t>(random_());
      return port % 2 == 0 ? SocketAddress::FromIpv4(static_cast<uint32_t>(random_()), port)
                           : SocketAddress{.ip = random_.DrawBytes<16>(), .port = port};
    });
    std::ranges::generate(content.rendezvous_offices, [this] { return NodeId{random_()}; });
    std::ranges::generate(content.services, [this] { return DrawName(); });
    return content;
  }

  void ExpectModificationsRejected(Bytes encoded, const std::function<bool(ByteView)>& is_valid) {
    EXPECT_TRUE(is_valid(encoded));
    for (size_t index = 0; index < encoded.size(); ++index) {
      Bytes modified = encoded;
      modified[index] ^= 1U << (random_() % 8);
      EXPECT_FALSE(is_valid(modified)) << "index=" << index;
      EXPECT_FALSE(is_valid(ByteView(encoded).first(index))) << "size=" << index;
    }
    encoded.push_back(0);
    EXPECT_FALSE(is_valid(encoded));
  }

  SeededRandom random_{GetParam()};
  TestAuthority authority_{~GetParam()};
  VerifyingKey ca_key_ = authority_.GetCaKey();
  Issuer issuer_ = GetParam() % 2 == 0
                       ? authority_.GetRoot()
                       : authority_.CreateIntermediate(DrawName(), {{100, Bytes(GetParam())}});
  VerificationCache cache_{4};
};

TEST_P(MembershipCodecTest, Credential) {
  const Identity identity = DrawIdentity();
  const HandshakeKeys keys{{random_.DrawBytes<kPublicKeySize>()},
                           {random_.DrawBytes<kPublicKeySize>()}};
  const Bytes encoded = Credential::Create(identity, keys).Encode();
  EXPECT_LE(encoded.size(), kMaxCredentialSize);
  EXPECT_EQ(Credential::Decode(encoded).value().certificate, identity.certificate);
  ExpectModificationsRejected(encoded, [&](ByteView bytes) {
    const Result<Credential> credential = Credential::Decode(bytes);
    return credential && credential->VerifySignatures(ca_key_, keys, cache_);
  });
}

TEST_P(MembershipCodecTest, Record) {
  const RecordContent content = DrawContent();
  const MemberRecordPtr record = MemberRecord::Sign(DrawIdentity(), content);
  EXPECT_LE(record->GetEncoded().size(), kMaxRecordSize);
  EXPECT_EQ(record->has_unlisted_services, record->services != content.services);

  const MemberRecordPtr decoded =
      MemberRecord::Verify(record->GetEncoded(), ca_key_, cache_).value();
  EXPECT_EQ(*decoded, *record);
  EXPECT_EQ(decoded->GetCertificate(), record->GetCertificate());
  ExpectModificationsRejected(CopyBytes(record->GetEncoded()), [&](ByteView bytes) {
    return MemberRecord::Verify(bytes, ca_key_, cache_).has_value();
  });
}

TEST_P(MembershipCodecTest, Revocation) {
  const Revocation revocation =
      Revocation::Sign(issuer_, {DrawName(), WallTime(std::chrono::seconds(random_() >> 24)),
                                 random_() % 2 == 0, DrawExtensions()})
          .value();
  EXPECT_LE(revocation.Encode().size(), kMaxRevocationSize);
  EXPECT_EQ(Revocation::Verify(revocation.Encode(), ca_key_, cache_).value(), revocation);
  ExpectModificationsRejected(revocation.Encode(), [&](ByteView bytes) {
    return Revocation::Verify(bytes, ca_key_, cache_).has_value();
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipCodecTest, testing::Range<uint64_t>(0, 16));

}  // namespace
}  // namespace vantage
