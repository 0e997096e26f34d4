vantage_add_library(crypto DEPENDS vantage_wire OpenSSL::Crypto PkgConfig::sodium)
