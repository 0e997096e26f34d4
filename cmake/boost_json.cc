// Compiles Boost.JSON, which is used in its header-only form.
#include <boost/json/src.hpp>
