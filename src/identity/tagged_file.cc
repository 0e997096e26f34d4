#include "identity/tagged_file.h"

#include <string>

#include "crypto/hash.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kMaxFileSize = 4096;

std::string MakeHeader(std::string_view type) {
  return fmt::format("vantage {} {}\n", type, kFormatVersion);
}

}  // namespace

Result<> WriteTaggedFile(const std::filesystem::path& path, std::string_view type, ByteView body,
                         ExistingFile existing_file) {
  Bytes content = CopyBytes(AsBytes(MakeHeader(type)));
  ByteWriter writer(content);
  writer.WriteBytes(body);
  writer.WriteBytes(ComputeSha256(content));
  return WriteDurableFile(path, content, existing_file);
}

Result<Bytes> ReadTaggedFile(const std::filesystem::path& path, std::string_view type) {
  return ReadBoundedFile(path, kMaxFileSize).and_then([&](const Bytes& content) -> Result<Bytes> {
    const std::string header = MakeHeader(type);
    if (!AsText(content).starts_with(header)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} has an unsupported format: expected a vantage {} file of version {}",
                       path.string(), type, kFormatVersion);
    }
    ByteReader reader(ByteView(content).subspan(header.size()));
    // The size wraps around for a truncated file, which invalidates `reader`.
    const ByteView body = reader.ReadBytes(reader.PeekRemaining().size() - sizeof(Sha256Digest));
    if (reader.ReadArray<sizeof(Sha256Digest)>() != ComputeSha256({AsBytes(header), body})) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is corrupt: checksum mismatch",
                       path.string());
    }
    return CopyBytes(body);
  });
}

}  // namespace vantage
