vantage_add_library(emulator DEPENDS vantage_io vantage_network vantage_wire Threads::Threads)
add_executable(vantage-emulator main.cc)
target_link_libraries(vantage-emulator PRIVATE vantage_emulator)
