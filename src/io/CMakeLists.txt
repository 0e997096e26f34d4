vantage_add_library(io DEPENDS vantage_wire OpenSSL::Crypto spdlog::spdlog
                    PkgConfig::cares Threads::Threads)
