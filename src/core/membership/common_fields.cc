#include "membership/common_fields.h"

#include <algorithm>

#include "membership/name.h"

namespace vantage {
namespace {

// Unix seconds, for over 30,000 years.
constexpr size_t kWallTimeSize = 5;
constexpr WallTime kMaxWallTime{std::chrono::seconds((int64_t{1} << (8 * kWallTimeSize)) - 1)};

}  // namespace

tl::unexpected<Error> MakeDecodeError(std::string_view type_name, ByteView encoded) {
  constexpr auto kMaxVersion = static_cast<uint8_t>(SignedFormat::kExtended);
  if (!encoded.empty() && encoded[0] > kMaxVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "unsupported {} format: version={}, max_version={}", type_name, encoded[0],
                     kMaxVersion);
  }
  return MakeError(ErrorCode::kInvalidArgument, "malformed {}: size={}", type_name, encoded.size());
}

uint8_t ReadFlags(ByteReader& reader, uint8_t valid_mask) {
  const uint8_t flags = reader.ReadU8();
  if ((flags & ~valid_mask) != 0) {
    reader.Invalidate();
  }
  return flags & valid_mask;
}

std::string ReadName(ByteReader& reader) {
  const std::string_view name = AsText(reader.ReadBytes(reader.ReadU8()));
  if (!IsNormalizedName(name)) {
    reader.Invalidate();
  }
  return std::string(name);
}

std::vector<std::string> ReadNameList(ByteReader& reader) {
  std::vector<std::string> names;
  for (size_t count = reader.ReadU8(); count > 0 && reader.IsValid(); --count) {
    names.push_back(ReadName(reader));
  }
  return names;
}

void WriteNameList(ByteWriter& writer, const std::vector<std::string>& names) {
  writer.WriteU8(static_cast<uint8_t>(names.size()));
  for (const std::string& name : names) {
    writer.WriteText(name);
  }
}

WallTime ClampWallTime(WallTime time) { return std::clamp(time, WallTime{}, kMaxWallTime); }

WallTime ReadWallTime(ByteReader& reader) {
  return WallTime(std::chrono::seconds(reader.ReadUnsigned(kWallTimeSize)));
}

void WriteWallTime(ByteWriter& writer, WallTime time) {
  writer.WriteUnsigned(ClampWallTime(time).time_since_epoch().count(), kWallTimeSize);
}

std::optional<IntermediateCertificate> ReadOptionalIntermediate(ByteReader& reader) {
  if (ByteReader(reader).ReadU8() == 0) {
    reader.ReadU8();
    return std::nullopt;
  }
  return IntermediateCertificate::Read(reader);
}

void WriteOptionalIntermediate(ByteWriter& writer,
                               const std::optional<IntermediateCertificate>& intermediate) {
  if (intermediate) {
    intermediate->Write(writer);
  } else {
    writer.WriteU8(0);
  }
}

}  // namespace vantage
