vantage_add_library(transfer DEPENDS vantage_client vantage_config vantage_crypto spdlog::spdlog
                                     boost_json PkgConfig::sqlite PkgConfig::xxhash)
