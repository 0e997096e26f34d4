#include "file_system/windows_names.h"

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <string>

namespace vantage::transfer {
namespace {

bool IsUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const char* position = text.begin(); position != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) {
      return false;
    }
  }
  return true;
}

// An extension, and spaces before it, do not matter.
bool IsDeviceName(std::string_view name) {
  constexpr std::array<std::string_view, 6> kDevices = {"AUX",     "CON", "CONIN$",
                                                        "CONOUT$", "NUL", "PRN"};
  constexpr std::array<std::string_view, 13> kPortNumbers = {"0", "1", "2", "3", "4", "5", "6",
                                                             "7", "8", "9", "¹", "²", "³"};
  std::string stem(name.substr(0, name.find('.')));
  stem.resize(stem.find_last_not_of(' ') + 1);
  for (char& byte : stem) {
    byte = static_cast<char>(byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte);
  }
  return stem.starts_with("COM") || stem.starts_with("LPT")
             ? std::ranges::count(kPortNumbers, stem.substr(3)) != 0
             : std::ranges::count(kDevices, stem) != 0;
}

}  // namespace

bool IsLiteralWindowsName(std::string_view name) {
  return name.find_first_of(R"(\/:*?"<>|)") == std::string_view::npos && name != "." &&
         name != ".." && std::ranges::none_of(name, [](uint8_t byte) { return byte < ' '; }) &&
         IsUtf8(name);
}

Result<> CheckWindowsName(std::string_view name) {
  if (!IsLiteralWindowsName(name)) {
    return MakeError(
        ErrorCode::kIo,
        R"(a name on Windows is UTF-8 without control characters and \ : * ? " < > |)");
  }
  if (name.ends_with('.') || name.ends_with(' ')) {
    return MakeError(ErrorCode::kIo, "Windows drops a final dot or space from a name");
  }
  if (IsDeviceName(name)) {
    return MakeError(ErrorCode::kIo, "Windows reserves that name for a device");
  }
  return {};
}

bool IsWindowsShortName(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find('.'));
  const std::string_view extension = name.substr(std::min(stem.size() + 1, name.size()));
  const auto count_characters = [](std::string_view text) {
    return std::ranges::count_if(text, [](uint8_t byte) { return (byte & 0xc0) != 0x80; });
  };
  const size_t index = stem.find_last_not_of("0123456789");
  return count_characters(stem) <= 8 && count_characters(extension) <= 3 &&
         extension.find('.') == std::string_view::npos && index != std::string_view::npos &&
         index + 1 < stem.size() && stem[index] == '~';
}

}  // namespace vantage::transfer
