add_executable(vantage-fetch main.cc)
target_link_libraries(vantage-fetch PRIVATE vantage_client)
