vantage_add_library(fec DEPENDS vantage_wire PkgConfig::isal)
