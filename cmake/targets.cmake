add_custom_target(gtests)

# Builds every *_test.cc of the current directory into <name>_test, linked with ARGN.
function(vantage_add_tests name)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc comparison/*_test.cc)
  if(NOT BUILD_TESTING OR NOT test_sources)
    return()
  endif()
  add_executable(${name}_test ${test_sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # The label is the top directory: src, tools or tests.
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "/.*" "" label ${directory})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       PROPERTIES LABELS ${label})
  add_dependencies(gtests ${name}_test)
endfunction()

# Builds the current directory into the static library vantage_<name>, and its tests.
# Of the subdirectories linux and windows, it takes that of the target system.
# main.cc and *_fuzzer.cc are left for the caller.
function(vantage_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEPENDS;TEST_DEPENDS")
  string(TOLOWER ${CMAKE_SYSTEM_NAME} platform)
  file(GLOB sources CONFIGURE_DEPENDS *.cc comparison/*.cc ${platform}/*.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|_benchmark|/main)\\.cc$")
  add_library(vantage_${name} STATIC ${sources})
  # Headers are included by their directory's name alone: "base/units.h", "network/scenario.h".
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  target_include_directories(vantage_${name} PUBLIC $<BUILD_INTERFACE:${include_root}>)
  target_link_libraries(vantage_${name} PUBLIC ${argument_DEPENDS})
  vantage_add_tests(${name} vantage_${name} ${argument_TEST_DEPENDS})
endfunction()

# Adds the target `programs`: the executables of all subdirectories that users and benchmarks run
# (vantage and vantage-*), without the tests.
function(vantage_add_programs_target)
  add_custom_target(programs)
  get_directory_property(directories SUBDIRECTORIES)
  foreach(directory IN LISTS directories)
    get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_target_property(target_type ${target} TYPE)
      if(target_type STREQUAL EXECUTABLE AND NOT target MATCHES "_(test|fuzzer|benchmark)$")
        add_dependencies(programs ${target})
      endif()
    endforeach()
  endforeach()
endfunction()
