# For the builds that cannot use Debian's shared libraries.

find_package(Threads REQUIRED)

function(vantage_import_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEFINITIONS;DEPENDS")
  add_library(${name} INTERFACE IMPORTED)
  target_compile_definitions(${name} INTERFACE ${argument_DEFINITIONS})
  target_link_libraries(${name} INTERFACE ${argument_DEPENDS})
endfunction()

# Sets `variable` to the directories that packaging/fetch_sources.sh has unpacked in `sources`.
function(vantage_list_source_packages variable sources)
  file(GLOB packages ${sources}/*/debian)
  list(TRANSFORM packages REPLACE "/debian$" "")
  set(${variable} ${packages} PARENT_SCOPE)
endfunction()

# Defines the C++ libraries and ISA-L of dependencies.cmake. packaging/fetch_sources.sh has filled
# the directory `sources`. ARGN are further source files.
function(vantage_import_source_libraries sources)
  file(GLOB spdlog_sources ${sources}/spdlog/src/*.cpp)
  add_library(source_libraries STATIC ${ARGN}
    ${sources}/fmtlib/src/format.cc ${spdlog_sources} ${sources}/tomlplusplus/src/toml.cpp
    ${sources}/prometheus-cpp/core/src/serializer.cc
    ${sources}/prometheus-cpp/core/src/text_serializer.cc)
  set(spdlog_definitions SPDLOG_COMPILED_LIB SPDLOG_FMT_EXTERNAL)
  target_compile_definitions(source_libraries PRIVATE ${spdlog_definitions})

  vantage_import_library(Boost::headers)
  vantage_import_library(CLI11::CLI11)
  vantage_import_library(fmt::fmt DEPENDS source_libraries)
  vantage_import_library(prometheus-cpp::core DEPENDS source_libraries)
  vantage_import_library(spdlog::spdlog DEFINITIONS ${spdlog_definitions} DEPENDS source_libraries)
  vantage_import_library(tl::expected)
  vantage_import_library(tomlplusplus::tomlplusplus DEFINITIONS TOML_HEADER_ONLY=0
                         DEPENDS source_libraries)
  vantage_import_library(PkgConfig::isal DEPENDS ${sources}/libisal/bin/isa-l.a)
endfunction()
