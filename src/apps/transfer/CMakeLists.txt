vantage_add_library(transfer DEPENDS vantage_file_system vantage_client vantage_config vantage_crypto spdlog::spdlog
                                     vantage_swarm boost_json PkgConfig::sqlite PkgConfig::xxhash PkgConfig::zstd)
