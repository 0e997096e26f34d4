vantage_add_tests(simulation fast_crypto vantage_daemon)
if(BUILD_TESTING)
  target_compile_definitions(simulation_test
                             PRIVATE VANTAGE_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/scenarios")
endif()
