#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/state_store.h"
#include "config/service_hosts.h"

namespace vantage {

// Gives each host name a loopback address for good. No other name ever gets it, so an answer that a
// program has cached for any length of time leads to the same name or nowhere.
class HostAddresses {
 public:
  static constexpr size_t kMaxCount = 65'536;

  explicit HostAddresses(StateStore& state_store);

  // The address derives from the name, so it is the same on most nodes, and after a loss of state.
  Result<uint32_t> AssignAddress(const std::string& name);
  // Returns the name that has `address`.
  std::optional<std::string> FindName(const SocketAddress& address) const;
  // Starts to save the new assignments. Returns true once all are saved.
  bool TrySave();
  // True if the address of `name` was saved as of the latest TrySave(), and so may be published.
  bool IsSaved(const std::string& name) const { return !unsaved_names_.contains(name); }

 private:
  StateStore& state_store_;
  std::map<std::string, uint32_t> addresses_;
  std::set<uint32_t> used_addresses_;
  std::set<std::string> unsaved_names_;
  bool has_changed_ = false;
  SaveReceipt receipt_;
};

}  // namespace vantage
