#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/units.h"
#include "membership/certificate.h"
#include "wire/byte_io.h"

// Fields that several membership formats share. Every reader invalidates `reader` on an illegal
// value.

namespace vantage {

// Returns the error for `encoded`, which did not parse as a `type_name`.
tl::unexpected<Error> MakeDecodeError(std::string_view type_name, ByteView encoded);

// A byte in which only the bits of `valid_mask` may be set.
uint8_t ReadFlags(ByteReader& reader, uint8_t valid_mask);

std::string ReadName(ByteReader& reader);
inline constexpr size_t kMaxNameListSize = 255;
std::vector<std::string> ReadNameList(ByteReader& reader);
void WriteNameList(ByteWriter& writer, const std::vector<std::string>& names);

// Seconds since 1970 in 5 bytes. Times outside that range are clamped.
WallTime ClampWallTime(WallTime time);
WallTime ReadWallTime(ByteReader& reader);
void WriteWallTime(ByteWriter& writer, WallTime time);

// A zero byte, or the intermediate, which starts with its nonzero SignedFormat.
std::optional<IntermediateCertificate> ReadOptionalIntermediate(ByteReader& reader);
void WriteOptionalIntermediate(ByteWriter& writer,
                               const std::optional<IntermediateCertificate>& intermediate);

}  // namespace vantage
