# The targets of cmake/dependencies.cmake for MinGW. prepare.sh has filled VANTAGE_WINDOWS_DIRECTORY.
include(cmake/source_dependencies.cmake)

include_directories(SYSTEM ${VANTAGE_WINDOWS_DIRECTORY}/include)
add_compile_definitions(_FILE_OFFSET_BITS=64 _WIN32_WINNT=0x0A00 NOMINMAX WIN32_LEAN_AND_MEAN
                        PROMETHEUS_CPP_CORE_STATIC_DEFINE)
add_compile_options(-Wa,-mbig-obj)
# The stack has the size that it has on Linux.
add_link_options(-static -fstack-protector-strong LINKER:--stack,8388608)
# Selects the definition in src/platform/io.
add_link_options(LINKER:--undefined,__cxa_thread_atexit)
string(APPEND CMAKE_CXX_STANDARD_LIBRARIES
       " -lbcrypt -liphlpapi -lmswsock -lnetapi32 -lntdll -lws2_32")

set(sources ${VANTAGE_WINDOWS_DIRECTORY}/sources)
vantage_import_source_libraries(${sources})
vantage_import_library(PkgConfig::gcrypt DEPENDS gcrypt gpg-error)
vantage_import_library(PkgConfig::sodium DEFINITIONS SODIUM_STATIC
                       DEPENDS ${sources}/libsodium/src/libsodium/.libs/libsodium.a)
vantage_import_library(PkgConfig::sqlite DEPENDS ${sources}/sqlite3/libsqlite3.a)
vantage_import_library(PkgConfig::xxhash DEFINITIONS XXH_INLINE_ALL)
vantage_import_library(PkgConfig::zstd DEPENDS ${sources}/libzstd/lib/libzstd.a)
