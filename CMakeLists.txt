cmake_minimum_required(VERSION 3.25)
project(vantage VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

# Hardening, as in Debian's packages. _FORTIFY_SOURCE needs optimization and conflicts with ASan.
add_compile_options(-fstack-protector-strong $<$<PLATFORM_ID:Linux>:-fstack-clash-protection>)
add_compile_definitions(
  $<$<AND:$<CONFIG:Release>,$<NOT:$<BOOL:${VANTAGE_LIBFUZZER}>>>:_FORTIFY_SOURCE=2>)
add_link_options("$<$<PLATFORM_ID:Linux>:LINKER:-z,relro,-z,now>")

include(CTest)
if(WIN32)
  include(packaging/windows/dependencies.cmake)
elseif(VANTAGE_PORTABLE_DIRECTORY)
  include(packaging/portable/dependencies.cmake)
else()
  include(cmake/dependencies.cmake)
endif()
include(cmake/targets.cmake)

add_library(boost_json STATIC cmake/boost_json.cc)
target_link_libraries(boost_json PUBLIC Boost::headers)

# The sans-I/O core. Each directory includes only those above it.
add_subdirectory(src/core/base)
add_subdirectory(src/core/wire)
add_subdirectory(src/core/crypto)
add_subdirectory(src/core/fec)
add_subdirectory(src/core/membership)
add_subdirectory(src/core/member_log)
add_subdirectory(src/core/congestion)
add_subdirectory(src/core/overload)
add_subdirectory(src/core/scheduler)
add_subdirectory(src/core/link)
add_subdirectory(src/core/relay)
add_subdirectory(src/core/stream)
add_subdirectory(src/core/transport)
add_subdirectory(src/core/directory)
add_subdirectory(src/core/anycast)
add_subdirectory(src/core/routing)
add_subdirectory(src/core/node)
add_subdirectory(src/core/swarm)

# The operating system: event loop, sockets and files.
add_subdirectory(src/platform/io)
add_subdirectory(src/platform/file_system)
add_subdirectory(src/platform/identity)

# The daemon, its clients and the command line.
add_subdirectory(src/apps/config)
add_subdirectory(src/apps/enrolment)
add_subdirectory(src/apps/gateway)
add_subdirectory(src/apps/client)
add_subdirectory(src/apps/local_api)
add_subdirectory(src/apps/transfer)
add_subdirectory(src/apps/mirror)
add_subdirectory(src/apps/peer_distribution)
add_subdirectory(src/apps/monitoring)
add_subdirectory(src/apps/daemon)
add_subdirectory(src/apps/cli)

if(WIN32)
  add_subdirectory(packaging/windows)
  return()
endif()

# The test bed, which is never linked into the product.
add_subdirectory(tools/network)
add_subdirectory(tools/simulator)
add_subdirectory(tools/emulator)
add_subdirectory(tools/loadgen)
add_subdirectory(tools/office_load)
add_subdirectory(tools/fetch)
add_subdirectory(tools/checker)
add_subdirectory(tools/scripted_load)
add_subdirectory(tools/fault_simulation)

# Tests that span directories. Unit tests sit beside their sources.
add_subdirectory(tests/simulation)
add_subdirectory(tests/faults)
add_subdirectory(tests/transactions)
add_subdirectory(tests/compatibility)
add_subdirectory(tests/fuzz)
add_subdirectory(tests/noise_driver)
add_subdirectory(tests/client_library)

add_subdirectory(packaging)

vantage_add_programs_target()
