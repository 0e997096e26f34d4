#include "io/fork_handlers.h"

namespace vantage {

void AddForkHandlers(void (* /*prepare*/)(), void (* /*resume_parent*/)(),
                     void (* /*start_child*/)()) {}

}  // namespace vantage
