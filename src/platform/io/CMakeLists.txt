vantage_add_library(io DEPENDS vantage_congestion vantage_wire spdlog::spdlog Threads::Threads)
