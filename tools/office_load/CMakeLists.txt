vantage_add_library(office_load DEPENDS vantage_daemon vantage_loadgen vantage_simulator)
add_executable(vantage-office-load main.cc)
target_link_libraries(vantage-office-load PRIVATE vantage_office_load)
