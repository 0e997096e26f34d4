#include "io/fork_handlers.h"

#include <pthread.h>

namespace vantage {

void AddForkHandlers(void (*prepare)(), void (*resume_parent)(), void (*start_child)()) {
  pthread_atfork(prepare, resume_parent, start_child);
}

}  // namespace vantage
