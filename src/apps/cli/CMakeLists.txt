vantage_add_library(cli DEPENDS vantage_daemon CLI11::CLI11)

add_executable(vantage main.cc)
target_link_libraries(vantage PRIVATE vantage_cli)
