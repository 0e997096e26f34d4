#include "config/table_reader.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/text.h"

namespace vantage {
namespace {

// The Levenshtein distance, ignoring the case of `text`.
size_t GetEditDistance(std::string_view text, std::string_view candidate) {
  std::vector<size_t> row(candidate.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char character : text) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const size_t substitution =
          diagonal + (std::tolower(character) == candidate[index - 1] ? 0 : 1);
      diagonal = row[index];
      row[index] = std::min({substitution, row[index] + 1, row[index - 1] + 1});
    }
  }
  return row.back();
}

// Prefers a candidate that extends `text`, as "max_rate_mbit" extends "max_rate".
std::string_view FindNearest(std::string_view text,
                             const std::vector<std::string_view>& candidates) {
  return std::ranges::min(candidates, {}, [text](std::string_view candidate) {
    return std::pair(!candidate.starts_with(text), GetEditDistance(text, candidate));
  });
}

std::string DescribeTypeError(std::string_view expected, const toml::node& node) {
  return fmt::format("expected {}, found a value of type {}", expected, fmt::streamed(node.type()));
}

}  // namespace

TableReader::TableReader(const toml::table& table, std::string prefix,
                         const std::vector<std::string_view>& keys,
                         std::vector<std::string>& errors)
    : table_(table), prefix_(std::move(prefix)), errors_(errors) {
  for (const auto& [key, node] : table) {
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      AddError(key.str(), node,
               fmt::format("unknown key; the nearest valid key is \"{}\" (valid here: {})",
                           FindNearest(key.str(), keys), fmt::join(keys, ", ")));
    }
  }
}

std::vector<std::string> TableReader::ListKeys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : table_) {
    keys.push_back(prefix_ + std::string(key.str()));
  }
  return keys;
}

void TableReader::Require(const std::vector<std::string_view>& keys) {
  for (const std::string_view key : keys) {
    if (!table_.contains(key)) {
      AddError(key, "this key is required");
    }
  }
}

void TableReader::AddError(std::string_view key, std::string_view problem) {
  const toml::node* node = table_.get(key);
  AddError(key, node != nullptr ? *node : table_, problem);
}

void TableReader::AddError(std::string_view key, const toml::node& node, std::string_view problem) {
  const toml::source_region& source = node.source();
  const std::string quoted_key = QuoteText(key);
  errors_.push_back(fmt::format("{}:{}: {}{}: {}", *source.path, source.begin.line, prefix_,
                                quoted_key.substr(1, quoted_key.size() - 2), problem));
}

const toml::node* TableReader::FindValue(std::string_view key,
                                         bool (toml::node::*is_expected_type)() const noexcept,
                                         std::string_view expected) {
  const toml::node* node = table_.get(key);
  if (node != nullptr && !(node->*is_expected_type)()) {
    AddError(key, DescribeTypeError(expected, *node));
    return nullptr;
  }
  return node;
}

std::optional<bool> TableReader::ReadBoolean(std::string_view key) {
  const toml::node* node = FindValue(key, &toml::node::is_boolean, "true or false");
  return node != nullptr ? node->value<bool>() : std::nullopt;
}

std::optional<int64_t> TableReader::ReadInteger(std::string_view key, int64_t minimum,
                                                int64_t maximum) {
  if (FindValue(key, &toml::node::is_integer, "an integer") == nullptr) {
    return std::nullopt;
  }
  return ReadNumber(key, static_cast<double>(minimum), static_cast<double>(maximum));
}

std::optional<double> TableReader::ReadNumber(std::string_view key, double minimum,
                                              double maximum) {
  const toml::node* node = FindValue(key, &toml::node::is_number, "a number");
  if (node == nullptr) {
    return std::nullopt;
  }
  const double value = node->is_integer() ? static_cast<double>(node->as_integer()->get())
                                          : node->as_floating_point()->get();
  if (value >= minimum && value <= maximum) {
    return value;
  }
  AddError(key, fmt::format("{} is not between {} and {}", value, minimum, maximum));
  return std::nullopt;
}

std::optional<size_t> TableReader::ReadChoice(std::string_view key,
                                              const std::vector<std::string_view>& choices) {
  return ReadString(key, [&](std::string_view text) -> Result<size_t> {
    const auto choice = std::ranges::find(choices, text);
    if (choice == choices.end()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} is not one of: {}", QuoteText(text),
                       fmt::join(choices, ", "));
    }
    return choice - choices.begin();
  });
}

void TableReader::VisitString(std::string_view key, const toml::node& node,
                              const StringVisitor& visitor) {
  if (!node.is_string()) {
    AddError(key, node, DescribeTypeError("a string", node));
  } else if (const Result<> result = visitor(node.as_string()->get()); !result) {
    AddError(key, node, result.error().message);
  }
}

void TableReader::VisitStringArray(std::string_view key, const StringVisitor& visitor) {
  if (const toml::node* node = FindValue(key, &toml::node::is_array, "an array of strings")) {
    for (const toml::node& element : *node->as_array()) {
      VisitString(key, element, visitor);
    }
  }
}

std::optional<TableReader> TableReader::ReadTable(std::string_view key,
                                                  const std::vector<std::string_view>& keys) {
  const toml::node* node = FindValue(key, &toml::node::is_table, fmt::format("a [{}] table", key));
  if (node == nullptr) {
    return std::nullopt;
  }
  return TableReader(*node->as_table(), fmt::format("{}.", key), keys, errors_);
}

std::vector<TableReader> TableReader::ReadTableArray(std::string_view key,
                                                     const std::vector<std::string_view>& keys) {
  const std::string expected = fmt::format("[[{}]] tables", key);
  std::vector<TableReader> readers;
  if (const toml::node* node = FindValue(key, &toml::node::is_array, expected)) {
    for (const toml::node& element : *node->as_array()) {
      if (element.is_table()) {
        readers.emplace_back(*element.as_table(), fmt::format("{}.", key), keys, errors_);
      } else {
        AddError(key, element, DescribeTypeError(expected, element));
      }
    }
  }
  return readers;
}

void TableReader::VisitFreeFormTable(
    std::string_view key,
    const std::function<Result<>(std::string_view name, std::string_view value)>& visitor) {
  const toml::node* table = FindValue(key, &toml::node::is_table, fmt::format("a [{}] table", key));
  if (table == nullptr) {
    return;
  }
  for (const auto& [name, node] : *table->as_table()) {
    const std::string value =
        node.value_or(fmt::format("{}", fmt::streamed(toml::node_view(node))));
    if (const Result<> result = visitor(name.str(), value); !result) {
      AddError(key, node, MaskUnprintable(result.error().message));
    }
  }
}

}  // namespace vantage
