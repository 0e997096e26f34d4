vantage_add_library(io DEPENDS vantage_congestion vantage_wire spdlog::spdlog Threads::Threads)
target_link_libraries(vantage_io PUBLIC $<IF:$<PLATFORM_ID:Windows>,dnsapi,resolv>)
