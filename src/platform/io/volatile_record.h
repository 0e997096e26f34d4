#pragma once

#include <filesystem>
#include <string_view>

#include "base/bytes.h"

namespace vantage {

// A few bytes of the current user that outlive the process in the machine's memory. A reboot
// removes them, and no rollback of a disk can restore them.
class VolatileRecord {
 public:
  // `name` is a file name.
  explicit VolatileRecord(std::string_view name);

  // True only if `content` is that of the last Write() of any process.
  bool HasContent(ByteView content) const;
  // Every `content` of one name has the same size. A failure removes the record.
  void Write(ByteView content) const;

 private:
  std::filesystem::path path_;
};

}  // namespace vantage
