vantage_add_library(crypto DEPENDS vantage_wire PkgConfig::gcrypt PkgConfig::sodium)

if(BUILD_TESTING)
  find_package(benchmark REQUIRED)
  add_executable(crypto_benchmark EXCLUDE_FROM_ALL crypto_benchmark.cc)
  target_link_libraries(crypto_benchmark PRIVATE vantage_crypto benchmark::benchmark_main)
endif()
