vantage_add_library(config
  DEPENDS vantage_congestion vantage_io vantage_membership tomlplusplus::tomlplusplus)
