option(VANTAGE_LIBFUZZER "Link the fuzzers with libFuzzer (see the fuzz preset)" OFF)
add_custom_target(fuzzers)

# Builds <name>_fuzzer.cc, linked with ARGN. Without libFuzzer it is only listed for the linter.
function(vantage_add_fuzzer name)
  if(VANTAGE_LIBFUZZER)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name}_fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT EXCLUDE_FROM_ALL ${name}_fuzzer.cc)
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE fuzz_target ${ARGN})
endfunction()

add_library(fuzz_target OBJECT EXCLUDE_FROM_ALL fuzz_target.cc)
target_include_directories(fuzz_target PUBLIC ..)
target_link_libraries(fuzz_target PUBLIC vantage_base)

vantage_add_fuzzer(erasure_code vantage_fec vantage_wire)
vantage_add_fuzzer(history vantage_checker)
vantage_add_fuzzer(membership vantage_membership)
vantage_add_fuzzer(stream vantage_stream)
vantage_add_fuzzer(scenario vantage_network)
target_compile_definitions(scenario_fuzzer
  PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/scenarios")
