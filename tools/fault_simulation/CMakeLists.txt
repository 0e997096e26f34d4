vantage_add_library(fault_simulation DEPENDS vantage_checker vantage_simulator)

add_executable(vantage-fault-sim main.cc)
target_link_libraries(vantage-fault-sim PRIVATE vantage_fault_simulation Threads::Threads)
