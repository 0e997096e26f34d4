vantage_add_library(simulator DEPENDS vantage_network vantage_node vantage_membership vantage_stream Threads::Threads)

add_executable(vantage-sim main.cc)
target_link_libraries(vantage-sim PRIVATE vantage_simulator)
