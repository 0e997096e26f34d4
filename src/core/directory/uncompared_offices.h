#pragma once

#include <set>

#include "base/state_store.h"
#include "membership/certificate.h"

namespace vantage {

// The offices whose ledger entries this office may lack, because `vantage force-ready` replaced the
// comparison with them. The set lasts across restarts.
class UncomparedOffices {
 public:
  explicit UncomparedOffices(StateStore& state_store) : state_store_(state_store) {}

  void Load();
  void AddOffices(const std::set<NodeId>& offices);
  void RemoveOffice(NodeId office);
  // True for every office if the saved set is unreadable.
  bool ContainsOffice(NodeId office) const { return is_unreadable_ || offices_.contains(office); }

 private:
  void Save();

  StateStore& state_store_;
  std::set<NodeId> offices_;
  bool is_unreadable_ = false;
};

}  // namespace vantage
