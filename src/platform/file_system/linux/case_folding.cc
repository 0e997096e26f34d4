#include "file_system/case_folding.h"

#include <array>
#include <climits>
#include <clocale>
#include <cwchar>
#include <cwctype>

namespace vantage::transfer {

std::string FoldCase(std::string_view text) {
  static const locale_t kUtf8Locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = uselocale(kUtf8Locale);
  std::string folded;
  while (!text.empty()) {
    wchar_t character = 0;
    std::mbstate_t state{};
    size_t size = std::mbrtowc(&character, text.data(), text.size(), &state);
    if (size != 0 && size <= text.size()) {
      character = static_cast<wchar_t>(std::towlower(std::towupper(character)));
      std::array<char, MB_LEN_MAX> encoded{};
      folded.append(encoded.data(), std::wcrtomb(encoded.data(), character, &state));
    } else {
      size = 1;
      folded += text[0];
    }
    text.remove_prefix(size);
  }
  uselocale(previous_locale);
  return folded;
}

}  // namespace vantage::transfer
