#include "transactions/history_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "transfer/file_operations.h"

namespace vantage::transfer {
namespace {

// An entry that an unfinished write may have changed has the state "?OLD|NEW". After a later write
// that lacks it, the entry may also turn out to be absent.
constexpr const char* kUnreadable = "?";
constexpr const char* kUnreadableOrAbsent = "??";

std::string GetContent(const Tree& tree, const std::string& path) {
  return tree.contains(path) ? tree.at(path) : "";
}

bool IsUncertain(const std::string& content) { return content.starts_with(kUnreadable); }

// Returns the paths that `request` determines in `state`.
std::set<std::string> GetScope(const Request& request, const Tree& state) {
  std::set<std::string> paths;
  for (const Tree& tree :
       {request.source, request.deletes_extra_entries ? GetSubtree(state, request.path) : Tree()}) {
    for (const auto& [path, content] : tree) {
      paths.insert(path);
    }
  }
  return paths;
}

Tree ApplyRequest(const Request& request, Tree state, bool is_partial) {
  for (const std::string& path : GetScope(request, state)) {
    const std::string content = GetContent(request.source, path);
    if (content != GetContent(state, path) &&
        !(is_partial && IsUncertain(GetContent(state, path)))) {
      state[path] = is_partial
                        ? fmt::format("{}{}|{}", kUnreadable, GetContent(state, path), content)
                        : content;
    }
  }
  std::erase_if(state, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [path, content] : state) {
    if (!is_partial && IsUncertain(content) && GetRelativePath(path, request.path)) {
      content = fmt::format("{}{}", kUnreadable, content);
    }
  }
  for (std::string path = GetParentPath(request.path); !path.empty(); path = GetParentPath(path)) {
    state.insert_or_assign(path, std::string(kDirectoryContent));
  }
  return state;
}

// A directory is created or deleted with everything in it, so it is whole while it exists, even if
// its parent is not.
bool IsReadable(Tree subtree, const Tree& result) {
  if (subtree.empty() || !IsUncertain(subtree.begin()->second)) {
    std::erase_if(subtree,
                  [](const auto& entry) { return entry.second.starts_with(kUnreadableOrAbsent); });
    return subtree == result;
  }
  return std::ranges::any_of(std::array{false, true}, [&](bool is_new) {
    Tree version = subtree;
    for (auto& [path, content] : version) {
      const size_t start = content.find_first_not_of(kUnreadable);
      content = is_new ? content.substr(content.rfind('|') + 1)
                       : content.substr(start, content.find('|') - start);
    }
    std::erase_if(version, [](const auto& entry) { return entry.second.empty(); });
    return version == result;
  });
}

class Search {
 public:
  Search(const Tree& initial, const std::vector<Operation>& operations)
      : initial_(initial), operations_(operations) {}

  // `remaining` has the indexes of the operations that are not yet in the order.
  bool FindOrder(const Tree& state, const std::set<size_t>& remaining) {
    uint64_t first_end_time = UINT64_MAX;
    for (const size_t index : remaining) {
      if (operations_[index].outcome == Outcome::kSucceeded) {
        first_end_time = std::min(first_end_time, operations_[index].end_time);
      }
    }
    if (first_end_time == UINT64_MAX) {
      return true;
    }
    return visited_.emplace(state, remaining).second &&
           std::ranges::any_of(remaining, [&](size_t index) {
             return operations_[index].start_time < first_end_time &&
                    TryOperation(state, remaining, index);
           });
  }

 private:
  bool TryOperation(const Tree& state, std::set<size_t> remaining, size_t index) {
    const Operation& operation = operations_[index];
    const Request& request = operation.request;
    if (request.source.empty()) {
      remaining.erase(index);
      return IsReadable(GetSubtree(state, request.path), operation.read_result) &&
             FindOrder(state, remaining);
    }
    if (!HasPrecondition(operation, state)) {
      return false;
    }
    // An attempt that was interrupted can be completed later.
    if (!operation.error.empty() && FindOrder(ApplyRequest(request, state, true), remaining)) {
      return true;
    }
    remaining.erase(index);
    return FindOrder(ApplyRequest(request, state, false), remaining);
  }

  bool HasPrecondition(const Operation& operation, const Tree& state) const {
    const Request& request = operation.request;
    const Tree subtree = GetSubtree(state, request.path);
    if (request.precondition == Precondition::kNone) {
      return true;
    }
    if (request.precondition != Precondition::kUnchanged) {
      return subtree == request.expected || std::ranges::any_of(subtree, [](const auto& entry) {
               return IsUncertain(entry.second);
             });
    }
    return std::ranges::all_of(GetScope(request, state), [&](const std::string& path) {
      const std::string content = GetContent(state, path);
      // Its own new content is among those of the writes that began before the observation.
      return IsUncertain(content) || content == GetContent(initial_, path) ||
             std::ranges::any_of(operations_, [&](const Operation& other) {
               return other.start_time < operation.observation_time &&
                      !other.request.source.empty() &&
                      content == GetContent(other.request.source, path);
             });
    });
  }

  const Tree& initial_;
  const std::vector<Operation>& operations_;
  std::set<std::pair<Tree, std::set<size_t>>> visited_;
};

}  // namespace

Tree GetSubtree(const Tree& tree, const std::string& path) {
  Tree subtree = tree;
  std::erase_if(subtree, [&](const auto& entry) { return !GetRelativePath(entry.first, path); });
  return subtree;
}

std::string FormatTree(const Tree& tree) { return fmt::format("{}", tree); }

bool IsLinearizable(const Tree& initial, const std::vector<Operation>& operations) {
  std::vector<Operation> steps;
  for (const Operation& operation : operations) {
    if (operation.outcome != Outcome::kFailed) {
      steps.push_back(operation);
    }
    if (const std::string path = GetParentPath(operation.request.path);
        !operation.request.source.empty() && !path.empty()) {
      steps.push_back({.request{path, {{path, kDirectoryContent}}, false, Precondition::kNone},
                       .start_time = operation.start_time});
    }
  }
  std::set<size_t> indexes;
  for (size_t index = 0; index < steps.size(); ++index) {
    indexes.insert(index);
  }
  return Search(initial, steps).FindOrder(initial, indexes);
}

std::optional<std::string> FindLostFile(const Tree& initial,
                                        const std::vector<Operation>& operations,
                                        const std::vector<Tree>& accessible) {
  std::vector<Tree> confirmed = {initial};
  for (const Operation& operation : operations) {
    confirmed.push_back(operation.outcome == Outcome::kSucceeded ? operation.request.source
                                                                 : Tree());
  }
  for (const Tree& tree : confirmed) {
    for (const auto& entry : tree) {
      const auto has_entry = [&](const Tree& other) {
        return std::ranges::any_of(other,
                                   [&](const auto& item) { return item.second == entry.second; });
      };
      if (!std::ranges::any_of(accessible, has_entry)) {
        return fmt::format("{}={}", entry.first, entry.second);
      }
    }
  }
  return std::nullopt;
}

}  // namespace vantage::transfer
