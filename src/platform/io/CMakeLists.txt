vantage_add_library(io DEPENDS vantage_congestion vantage_crypto spdlog::spdlog Threads::Threads)
