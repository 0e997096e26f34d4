vantage_add_tests(simulation fast_crypto)
if(BUILD_TESTING)
  target_compile_definitions(simulation_test
                             PRIVATE VANTAGE_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/scenarios")
endif()
