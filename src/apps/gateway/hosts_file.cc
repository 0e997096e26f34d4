#include "gateway/hosts_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/native_socket.h"
#include "gateway/host_addresses.h"
#include "io/socket_address.h"
#include "membership/host_table.h"

namespace vantage {
namespace {

constexpr std::string_view kLineSuffix = " # managed by vantage\n";
constexpr std::string_view kWhitespace = " \t\r\n\v\f";
// A write within one block of the file system reaches the disk whole or not at all.
constexpr size_t kBlockSize = 4096;

// Removes the first line from `text`, and returns it with its line feed.
std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

Result<std::pair<std::string, uint32_t>> ParseLine(std::string_view line) {
  if (line.ends_with(kLineSuffix)) {
    line.remove_suffix(kLineSuffix.size());
    const size_t separator = line.find(' ');
    const std::string name(line.substr(separator + 1));
    const auto normalize = name.ends_with(kDomainSuffix) ? NormalizeDomain : NormalizeHostname;
    in_addr address{};
    if (inet_pton(AF_INET, std::string(line.substr(0, separator)).c_str(), &address) == 1 &&
        IsHostAddress(ntohl(address.s_addr)) && normalize(name) == name) {
      return std::pair(name, ntohl(address.s_addr));
    }
  }
  return MakeError(
      ErrorCode::kIo,
      "a line of the node's hosts file is not a name with an address of 127.128.0.0/10");
}

// Removes the first word from `text`, and returns it. Returns an empty word at the end.
std::string_view TakeWord(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  const std::string_view word = text.substr(0, text.find_first_of(kWhitespace));
  text.remove_prefix(word.size());
  return word;
}

// True if `line` ends with the marker, whatever an editor has done to its whitespace.
bool HasMarker(std::string_view line) {
  const size_t offset = line.rfind('#');
  std::string_view comment = offset != std::string_view::npos ? line.substr(offset + 1) : "";
  return TakeWord(comment) == "managed" && TakeWord(comment) == "by" &&
         TakeWord(comment) == "vantage" && TakeWord(comment).empty();
}

// Removes from `entries` the names that `line` gives an address.
void RemoveOverriddenNames(std::string_view line, HostEntries& entries) {
  line = line.substr(0, line.find('#'));
  const std::string_view address = TakeWord(line);
  for (std::string_view word = TakeWord(line); !word.empty(); word = TakeWord(line)) {
    const auto entry = entries.find(NormalizeDomain(word).value_or(""));
    if (entry != entries.end() && !word.ends_with('.') && ParseIpAddress(std::string(address), 0)) {
      entries.erase(entry);
    }
  }
}

// Overwrites the first byte of each line that has the marker. A power loss cannot tear that.
std::string CommentOutManagedLines(std::string_view text) {
  std::string result(text);
  for (std::string_view rest = text; !rest.empty();) {
    const size_t offset = text.size() - rest.size();
    if (HasMarker(TakeLine(rest))) {
      result[offset] = '#';
    }
  }
  return result;
}

// Returns `text`, whose last line is not managed, without the managed lines. They only become
// comments if their removal would rewrite other lines in several blocks.
std::string RemoveManagedLines(std::string_view text) {
  std::string other_lines;
  for (std::string_view rest = text; !rest.empty();) {
    if (const std::string_view line = TakeLine(rest); !HasMarker(line)) {
      other_lines += line;
    }
  }
  const size_t start_offset = std::ranges::mismatch(text, other_lines).in1 - text.begin();
  return start_offset / kBlockSize == (text.size() - 1) / kBlockSize ? other_lines
                                                                     : CommentOutManagedLines(text);
}

// Restores the comments of `text` that were one of `lines`, and removes those from `lines`. So the
// file never has a second copy of a line.
void ReuseCommentedLines(std::string& text, std::string& lines) {
  // By the line without its first byte.
  std::map<std::string_view, size_t> comment_offsets;
  for (std::string_view rest = text; !rest.empty();) {
    const size_t offset = text.size() - rest.size();
    if (const std::string_view line = TakeLine(rest); HasMarker(line)) {
      comment_offsets.emplace(line.substr(1), offset);
    }
  }
  std::string new_lines;
  for (std::string_view rest = lines; !rest.empty();) {
    const std::string_view line = TakeLine(rest);
    if (const auto comment = comment_offsets.find(line.substr(1));
        comment != comment_offsets.end()) {
      text[comment->second] = line.front();
    } else {
      new_lines += line;
    }
  }
  lines = std::move(new_lines);
}

// Returns the size of `text` without the managed lines at its end.
size_t FindEndOfOtherLines(std::string_view text) {
  size_t end_offset = 0;
  for (std::string_view rest = text; !rest.empty();) {
    if (!HasMarker(TakeLine(rest))) {
      end_offset = text.size() - rest.size();
    }
  }
  return end_offset;
}

}  // namespace

std::string FormatIpv4(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 0xff, (address >> 8) & 0xff,
                     address & 0xff);
}

std::string FormatHostEntries(const HostEntries& entries) {
  std::string text;
  for (const auto& [name, address] : entries) {
    text += fmt::format("{} {}{}", FormatIpv4(address), name, kLineSuffix);
  }
  return text;
}

Result<HostEntries> ParseHostEntries(std::string_view text) {
  HostEntries entries;
  while (!text.empty()) {
    const auto entry = ParseLine(TakeLine(text));
    if (!entry) {
      return tl::unexpected(entry.error());
    }
    entries.insert(*entry);
  }
  return entries;
}

std::vector<std::string> PlanHostsEdit(std::string_view text, HostEntries entries) {
  // A power loss during a truncation can leave zeros in place of the removed lines.
  const std::string_view content = text.substr(0, text.find_last_not_of('\0') + 1);
  const std::string_view head = content.substr(0, FindEndOfOtherLines(content));
  std::string kept = RemoveManagedLines(head);
  for (std::string_view rest = kept; !rest.empty() && !entries.empty();) {
    RemoveOverriddenNames(TakeLine(rest), entries);
  }
  std::string lines;
  for (const auto& [name, address] : entries) {
    // Without the second line, a host that has only IPv6 asks the public DNS for the name.
    lines += fmt::format("{0} {1}{2}::ffff:{0} {1}{2}", FormatIpv4(address), name, kLineSuffix);
  }
  ReuseCommentedLines(kept, lines);
  if (!lines.empty() && !kept.empty() && !kept.ends_with('\n')) {
    lines.insert(0, "\n");
  }
  if (text == kept + lines) {
    return {};
  }
  // Each step only truncates, only appends, or only overwrites.
  std::vector<std::string> steps = {std::string(head),
                                    kept + std::string(head.size() - kept.size(), '\n'), kept,
                                    kept + CommentOutManagedLines(lines), kept + lines};
  steps.erase(std::ranges::unique(steps).begin(), steps.end());
  if (steps.front() == text) {
    steps.erase(steps.begin());
  }
  return steps;
}

}  // namespace vantage
