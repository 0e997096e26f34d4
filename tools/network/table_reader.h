#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "network/scenario.h"

namespace vantage::testbed {

// Thrown by TableReader and caught by ParseScenario(), like the errors of toml++ itself.
class ScenarioError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Reads typed, bounded values from one TOML table. A key without a default is required.
class TableReader {
 public:
  explicit TableReader(const toml::table& table) : table_(table) {}

  bool Has(std::string_view key) const { return table_.contains(key); }
  double ReadNumber(std::string_view key, Range bounds, std::optional<double> fallback = {});
  uint32_t ReadCount(std::string_view key, Range bounds, std::optional<double> fallback = {});
  // Accepts a number or [low, high].
  Range ReadRange(std::string_view key, Range bounds, std::optional<double> fallback = {});
  bool ReadFlag(std::string_view key, bool fallback);
  std::string ReadText(std::string_view key, std::optional<std::string_view> fallback = {});
  std::pair<std::string, std::string> ReadTextPair(std::string_view key);
  // Returns an index into `choices`.
  size_t ReadChoice(std::string_view key, std::span<const std::string_view> choices,
                    std::optional<std::string_view> fallback = {});
  // Calls `read` for the table at `key`, if there is one, then rejects its unknown keys.
  void ReadTable(std::string_view key, const std::function<void(TableReader&)>& read);
  // Calls `read` for each table of an array of tables, then rejects its unknown keys.
  void ReadTables(std::string_view key, const std::function<void(TableReader&)>& read);

  void RejectUnknownKeys() const;
  [[noreturn]] void Fail(std::string_view key, std::string_view problem) const;

 private:
  const toml::node* FindValue(std::string_view key, bool is_required);
  double CheckNumber(std::string_view key, const toml::node& node, Range bounds) const;

  const toml::table& table_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace vantage::testbed
