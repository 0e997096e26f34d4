vantage_add_library(loadgen DEPENDS vantage_client vantage_emulator)
add_executable(vantage-loadgen main.cc)
target_link_libraries(vantage-loadgen PRIVATE vantage_loadgen)
