# The targets of cmake/dependencies.cmake for a program that loads only glibc. prepare.sh has filled
# VANTAGE_PORTABLE_DIRECTORY.
find_package(Threads REQUIRED)

# Debian's headers come after those of the older glibc.
add_compile_options("SHELL:-idirafter /usr/include" "SHELL:-idirafter /usr/include/x86_64-linux-gnu")
add_link_options(-static-libstdc++ -static-libgcc)

function(vantage_import_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEFINITIONS;ARCHIVES;DEPENDS")
  list(TRANSFORM argument_ARCHIVES REPLACE ".+" "/usr/lib/x86_64-linux-gnu/lib\\0.a")
  add_library(${name} INTERFACE IMPORTED)
  target_compile_definitions(${name} INTERFACE ${argument_DEFINITIONS})
  target_link_libraries(${name} INTERFACE ${argument_ARCHIVES} ${argument_DEPENDS})
endfunction()

set(sources ${VANTAGE_PORTABLE_DIRECTORY}/sources)
file(GLOB spdlog_sources ${sources}/spdlog/src/*.cpp)
# libstdc++ finds Debian's declaration of this variable, which glibc has from 2.32.
file(CONFIGURE OUTPUT single_threaded.cc CONTENT "char __libc_single_threaded = 0;\n")
add_library(source_libraries STATIC ${PROJECT_BINARY_DIR}/single_threaded.cc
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
vantage_import_library(PkgConfig::gcrypt ARCHIVES gcrypt gpg-error)
vantage_import_library(PkgConfig::isal DEPENDS ${sources}/libisal/bin/isa-l.a)
vantage_import_library(PkgConfig::sodium ARCHIVES sodium)
vantage_import_library(PkgConfig::sqlite ARCHIVES sqlite3 DEPENDS ${CMAKE_DL_LIBS})
vantage_import_library(PkgConfig::xxhash ARCHIVES xxhash)
vantage_import_library(PkgConfig::zstd ARCHIVES zstd)
