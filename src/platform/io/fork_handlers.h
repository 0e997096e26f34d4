#pragma once

namespace vantage {

// As pthread_atfork(). Does nothing where fork() does not exist.
void AddForkHandlers(void (*prepare)(), void (*resume_parent)(), void (*start_child)());

}  // namespace vantage
