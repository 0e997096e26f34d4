vantage_add_library(wire DEPENDS vantage_base)
