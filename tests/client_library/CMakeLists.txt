# These cases need running daemons, so tests/process/test_cpp_client.py runs them instead of CTest.
if(BUILD_TESTING)
  add_executable(vantage-client-cases client_cases.cc)
  target_link_libraries(vantage-client-cases PRIVATE vantage_client GTest::gtest_main)
endif()
