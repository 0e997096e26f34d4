#pragma once

#include <functional>

#include "base/action_budget.h"
#include "directory/directory.h"

namespace vantage {

// Tells the opener of a session, through offices, that the responder has data and no working
// circuit. Only the opener can replace circuits, and it may send nothing for seconds. An office
// that delivers the notice has also shown that it can relay.
class StallNotifier {
 public:
  using Callback = std::function<void(NodeId responder, NodeId office)>;

  // `callback` receives the notices for this node.
  StallNotifier(const ControlContext& context, const Directory& directory, Callback callback)
      : context_(context), directory_(directory), callback_(std::move(callback)) {}

  void NotifyOpener(NodeId opener);
  void Handle(NodeId peer, const StallNotice& notice);

 private:
  const ControlContext& context_;
  const Directory& directory_;
  Callback callback_;
  // Bounds the notices of an office that has lost thousands of clients at once.
  ActionBudget budget_{5ms, 200};
};

}  // namespace vantage
