vantage_add_library(io DEPENDS vantage_base OpenSSL::Crypto spdlog::spdlog
                    Threads::Threads)
