vantage_add_library(config
  DEPENDS vantage_congestion vantage_file_system vantage_io vantage_membership
          tomlplusplus::tomlplusplus)
