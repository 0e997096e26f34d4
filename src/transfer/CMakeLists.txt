vantage_add_library(transfer DEPENDS vantage_client vantage_config vantage_crypto spdlog::spdlog
                                     PkgConfig::sqlite PkgConfig::xxhash)
