vantage_add_library(base DEPENDS Boost::headers fmt::fmt tl::expected)
