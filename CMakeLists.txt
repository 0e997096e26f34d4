cmake_minimum_required(VERSION 3.25)
project(vantage VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB module_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt
     tests/*/CMakeLists.txt)
# Builds the executables that users and benchmarks run (vantage and vantage-*), without the tests.
add_custom_target(programs)
foreach(module_file IN LISTS module_files)
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
  get_directory_property(module_targets DIRECTORY ${module_directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS module_targets)
    get_target_property(target_type ${target} TYPE)
    if(target_type STREQUAL EXECUTABLE AND NOT target MATCHES "_(test|fuzzer|benchmark)$")
      add_dependencies(programs ${target})
    endif()
  endforeach()
endforeach()
add_subdirectory(packaging)
