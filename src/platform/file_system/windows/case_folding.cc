#include "file_system/case_folding.h"

#include "io/windows/win32.h"

namespace vantage::transfer {

// The table of upper case is the one that file systems use. A text with invalid bytes names no file
// here, so it does not matter that they change.
std::string FoldCase(std::string_view text) {
  std::wstring folded = ToUtf16(text);
  for (const DWORD mapping : {LCMAP_UPPERCASE, LCMAP_LOWERCASE}) {
    LCMapStringW(LOCALE_INVARIANT, mapping, folded.data(), folded.size(), folded.data(),
                 folded.size());
  }
  return ToUtf8(folded);
}

}  // namespace vantage::transfer
