#include "network/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace vantage::testbed {
namespace {

void ReadWholeTable(const toml::table& table, const std::function<void(TableReader&)>& read) {
  TableReader reader(table);
  read(reader);
  reader.RejectUnknownKeys();
}

}  // namespace

void TableReader::Fail(std::string_view key, std::string_view problem) const {
  const toml::node* node = table_.get(key);
  throw ScenarioError(fmt::format(
      "{}: key '{}': {}", (node != nullptr ? node : &table_)->source().begin.line, key, problem));
}

const toml::node* TableReader::FindValue(std::string_view key, bool is_required) {
  known_keys_.emplace(key);
  const toml::node* node = table_.get(key);
  if (node == nullptr && is_required) {
    Fail(key, "is required in this table");
  }
  return node;
}

double TableReader::CheckNumber(std::string_view key, const toml::node& node, Range bounds) const {
  const std::optional<double> value = node.value<double>();
  if (!value) {
    Fail(key, "expected a number");
  }
  if (std::isnan(*value) || *value < bounds.low || *value > bounds.high) {
    Fail(key, fmt::format("{} is outside [{}, {}]", *value, bounds.low, bounds.high));
  }
  return *value;
}

double TableReader::ReadNumber(std::string_view key, Range bounds, std::optional<double> fallback) {
  const toml::node* node = FindValue(key, !fallback);
  return node != nullptr ? CheckNumber(key, *node, bounds) : fallback.value_or(0);
}

uint32_t TableReader::ReadCount(std::string_view key, Range bounds,
                                std::optional<double> fallback) {
  const double value = ReadNumber(key, bounds, fallback);
  if (value != std::floor(value)) {
    Fail(key, fmt::format("expected an integer, got {}", value));
  }
  return static_cast<uint32_t>(value);
}

Range TableReader::ReadRange(std::string_view key, Range bounds, std::optional<double> fallback) {
  const toml::node* node = FindValue(key, !fallback);
  if (node == nullptr || !node->is_array()) {
    const double value = ReadNumber(key, bounds, fallback);
    return {.low = value, .high = value};
  }
  const toml::array& array = *node->as_array();
  if (array.size() != 2) {
    Fail(key, "expected a number or [low, high]");
  }
  const double low = CheckNumber(key, array[0], bounds);
  return {.low = low, .high = CheckNumber(key, array[1], {.low = low, .high = bounds.high})};
}

bool TableReader::ReadFlag(std::string_view key, bool fallback) {
  const toml::node* node = FindValue(key, false);
  if (node != nullptr && !node->is_boolean()) {
    Fail(key, "expected true or false");
  }
  return node != nullptr ? node->as_boolean()->get() : fallback;
}

std::string TableReader::ReadText(std::string_view key, std::optional<std::string_view> fallback) {
  const toml::node* node = FindValue(key, !fallback);
  if (node != nullptr && !node->is_string()) {
    Fail(key, "expected a string");
  }
  return node != nullptr ? node->as_string()->get() : std::string(fallback.value_or(""));
}

std::pair<std::string, std::string> TableReader::ReadTextPair(std::string_view key) {
  const toml::array* array = FindValue(key, true)->as_array();
  if (array == nullptr || array->size() != 2 || !array->is_homogeneous(toml::node_type::string)) {
    Fail(key, "expected an array of two strings");
  }
  return {(*array)[0].as_string()->get(), (*array)[1].as_string()->get()};
}

size_t TableReader::ReadChoice(std::string_view key, std::span<const std::string_view> choices,
                               std::optional<std::string_view> fallback) {
  const std::string text = ReadText(key, fallback);
  const auto found = std::ranges::find(choices, text);
  if (found == choices.end()) {
    Fail(key, fmt::format("'{}' is not one of {}", text, fmt::join(choices, ", ")));
  }
  return static_cast<size_t>(found - choices.begin());
}

void TableReader::ReadTable(std::string_view key, const std::function<void(TableReader&)>& read) {
  const toml::node* node = FindValue(key, false);
  if (node == nullptr) {
    return;
  }
  if (!node->is_table()) {
    Fail(key, "expected a table");
  }
  ReadWholeTable(*node->as_table(), read);
}

void TableReader::ReadTables(std::string_view key, const std::function<void(TableReader&)>& read) {
  const toml::node* node = FindValue(key, false);
  if (node == nullptr) {
    return;
  }
  if (!node->is_array_of_tables()) {
    Fail(key, fmt::format("expected [[{}]] tables", key));
  }
  for (const toml::node& element : *node->as_array()) {
    ReadWholeTable(*element.as_table(), read);
  }
}

void TableReader::RejectUnknownKeys() const {
  for (const auto& [key, value] : table_) {
    if (!known_keys_.contains(key.str())) {
      Fail(key.str(), fmt::format("unknown here; valid keys: {}", fmt::join(known_keys_, ", ")));
    }
  }
}

}  // namespace vantage::testbed
