#include "identity/tagged_file.h"

#include <string>

#include "crypto/hash.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr size_t kMaxFileSize = 4096;

std::string MakeHeader(std::string_view type, int version) {
  return fmt::format("vantage {} {}\n", type, version);
}

}  // namespace

Result<> WriteTaggedFile(const std::filesystem::path& path, std::string_view type,
                         const TaggedContent& tagged, ExistingFile existing_file, FileOwner owner) {
  Bytes content = CopyBytes(AsBytes(MakeHeader(type, tagged.version)));
  ByteWriter writer(content);
  writer.WriteBytes(tagged.body);
  writer.WriteBytes(ComputeSha256(content));
  return WriteDurableFile(path, content, existing_file, owner);
}

Result<TaggedContent> ReadVersionedFile(const std::filesystem::path& path, std::string_view type,
                                        int max_version) {
  return ReadBoundedFile(path, kMaxFileSize)
      .and_then([&](const Bytes& content) -> Result<TaggedContent> {
        int version = max_version;
        while (version > 1 && !AsText(content).starts_with(MakeHeader(type, version))) {
          --version;
        }
        const std::string header = MakeHeader(type, version);
        if (!AsText(content).starts_with(header)) {
          return MakeError(ErrorCode::kInvalidArgument,
                           "{} has an unsupported format: expected a vantage {} file of version {}",
                           path.string(), type, max_version);
        }
        ByteReader reader(ByteView(content).subspan(header.size()));
        // The size wraps around for a truncated file, which invalidates `reader`.
        const ByteView body =
            reader.ReadBytes(reader.PeekRemaining().size() - sizeof(Sha256Digest));
        if (reader.ReadArray<sizeof(Sha256Digest)>() != ComputeSha256({AsBytes(header), body})) {
          return MakeError(ErrorCode::kInvalidArgument, "{} is corrupt: checksum mismatch",
                           path.string());
        }
        return TaggedContent{CopyBytes(body), version};
      });
}

Result<Bytes> ReadTaggedFile(const std::filesystem::path& path, std::string_view type) {
  return ReadVersionedFile(path, type, 1).map([](TaggedContent tagged) {
    return std::move(tagged.body);
  });
}

Result<SigningKey> ReadKeyFile(const std::filesystem::path& path, std::string_view type) {
  return ReadTaggedFile(path, type).and_then([&](const Bytes& body) -> Result<SigningKey> {
    if (body.size() != sizeof(Secret)) {
      return MakeError(ErrorCode::kInvalidArgument, "{} holds a malformed key: size={}",
                       path.string(), body.size());
    }
    return SigningKey(ByteReader(body).ReadArray<sizeof(Secret)>());
  });
}

}  // namespace vantage
