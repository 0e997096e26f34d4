#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/error.h"

namespace vantage {

// Reads typed values from one TOML table. A problem is appended to `errors` as
// "FILE:LINE: KEY: PROBLEM" and the value is treated as absent, so one pass reports all problems.
class TableReader {
 public:
  // Reports each key that is not in `keys`, with the nearest one that is. `prefix` is the table's
  // name and a dot, or empty for the root.
  TableReader(const toml::table& table, std::string prefix,
              const std::vector<std::string_view>& keys, std::vector<std::string>& errors);

  bool HasKey(std::string_view key) const { return table_.contains(key); }
  // Reports each of `keys` that is absent.
  void Require(const std::vector<std::string_view>& keys);
  void AddError(std::string_view key, std::string_view problem);
  size_t GetLine() const { return table_.source().begin.line; }
  // Each starts with the table's name and a dot.
  std::vector<std::string> ListKeys() const;

  std::optional<bool> ReadBoolean(std::string_view key);
  std::optional<int64_t> ReadInteger(std::string_view key, int64_t minimum, int64_t maximum);
  std::optional<double> ReadNumber(std::string_view key, double minimum, double maximum);
  // Returns the index of the value in `choices`.
  std::optional<size_t> ReadChoice(std::string_view key,
                                   const std::vector<std::string_view>& choices);

  // `parse` maps a std::string_view to a Result.
  template <typename Parser,
            typename T = typename std::invoke_result_t<Parser, std::string_view>::value_type>
  std::optional<T> ReadString(std::string_view key, Parser parse) {
    std::optional<T> value;
    if (const toml::node* node = table_.get(key)) {
      VisitString(key, *node, [&](std::string_view text) {
        return parse(text).map([&](T parsed) { value = std::move(parsed); });
      });
    }
    return value;
  }
  template <typename Parser,
            typename T = typename std::invoke_result_t<Parser, std::string_view>::value_type>
  std::vector<T> ReadStringArray(std::string_view key, Parser parse) {
    std::vector<T> values;
    VisitStringArray(key, [&](std::string_view text) {
      return parse(text).map([&](T parsed) { values.push_back(std::move(parsed)); });
    });
    return values;
  }

  std::optional<TableReader> ReadTable(std::string_view key,
                                       const std::vector<std::string_view>& keys);
  std::vector<TableReader> ReadTableArray(std::string_view key,
                                          const std::vector<std::string_view>& keys);
  // For a table whose keys `visitor` validates. It gets each value in text form.
  void VisitFreeFormTable(
      std::string_view key,
      const std::function<Result<>(std::string_view name, std::string_view value)>& visitor);

 private:
  using StringVisitor = std::function<Result<>(std::string_view text)>;

  void AddError(std::string_view key, const toml::node& node, std::string_view problem);
  // Returns the value of `key` if `is_expected_type` holds for it.
  const toml::node* FindValue(std::string_view key,
                              bool (toml::node::*is_expected_type)() const noexcept,
                              std::string_view expected);
  void VisitString(std::string_view key, const toml::node& node, const StringVisitor& visitor);
  void VisitStringArray(std::string_view key, const StringVisitor& visitor);

  const toml::table& table_;
  std::string prefix_;
  std::vector<std::string>& errors_;
};

}  // namespace vantage
