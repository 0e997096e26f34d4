vantage_add_tests(compatibility vantage_fault_simulation)
if(BUILD_TESTING)
  # The tests rewrite packets in transit.
  target_sources(compatibility_test PRIVATE ../fuzz/null_crypto.cc)
  target_include_directories(compatibility_test PRIVATE ..)
endif()
