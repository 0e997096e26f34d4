vantage_add_library(network DEPENDS vantage_base vantage_wire boost_json tomlplusplus::tomlplusplus)

if(BUILD_TESTING)
  target_compile_definitions(network_test
                             PRIVATE VANTAGE_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/scenarios")
endif()
