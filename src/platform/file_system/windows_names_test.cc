#include "file_system/windows_names.h"

#include <gtest/gtest.h>

namespace vantage::transfer {
namespace {

TEST(WindowsNamesTest, PathsStreamsAndPatternsAreNotLiteral) {
  for (const char* name : {"..\\up", "a/b", "C:", "file:stream", "file::$DATA", "*", "a?", "<", ">",
                           "a|b", "\"", ".", "..", "line\n", "\xff", "\xc3", "\xed\xa0\x80"}) {
    EXPECT_FALSE(IsLiteralWindowsName(name)) << name;
    EXPECT_FALSE(CheckWindowsName(name)) << name;
  }
}

TEST(WindowsNamesTest, DevicesAndTrailingCharactersAreRefused) {
  for (const char* name : {"CON", "nul", "Aux.tar.gz", "prn .txt", "com1", "LPT9.log", "COM²",
                           "conout$", "name.", "name ", "..."}) {
    EXPECT_TRUE(IsLiteralWindowsName(name)) << name;
    EXPECT_FALSE(CheckWindowsName(name)) << name;
  }
}

TEST(WindowsNamesTest, OrdinaryNamesAreAccepted) {
  for (const char* name : {"console", "COM", "com10", "a.con", ".nul", " leading", "naïve 🎨.png",
                           "backup~", "~$draft.doc", "long-name~1.txt", "a~1.json", "1234"}) {
    EXPECT_TRUE(CheckWindowsName(name)) << name;
    EXPECT_FALSE(IsWindowsShortName(name)) << name;
  }
}

TEST(WindowsNamesTest, ShortNamesAreRecognized) {
  for (const char* name : {"PROGRA~1", "vantag~2", "TEXTU~12.PNG", "ÄÖÜÄÖÜ~1.TXT"}) {
    EXPECT_TRUE(IsWindowsShortName(name)) << name;
  }
}

}  // namespace

}  // namespace vantage::transfer
