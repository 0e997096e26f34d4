vantage_add_library(scripted_load DEPENDS vantage_checker vantage_client vantage_io)

add_executable(vantage-scripted-load main.cc)
target_link_libraries(vantage-scripted-load PRIVATE vantage_scripted_load)
