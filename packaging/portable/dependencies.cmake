# The targets of cmake/dependencies.cmake for a program that loads only glibc. prepare.sh has filled
# VANTAGE_PORTABLE_DIRECTORY.
include(cmake/source_dependencies.cmake)

# Debian's headers come after those of the older glibc.
add_compile_options("SHELL:-idirafter /usr/include" "SHELL:-idirafter /usr/include/x86_64-linux-gnu")
add_link_options(-static-libstdc++ -static-libgcc)

# libstdc++ finds Debian's declaration of this variable, which glibc has from 2.32.
file(CONFIGURE OUTPUT single_threaded.cc CONTENT "char __libc_single_threaded = 0;\n")
vantage_import_source_libraries(${VANTAGE_PORTABLE_DIRECTORY}/sources
                                ${PROJECT_BINARY_DIR}/single_threaded.cc)

set(archives /usr/lib/x86_64-linux-gnu)
vantage_import_library(PkgConfig::gcrypt DEPENDS ${archives}/libgcrypt.a ${archives}/libgpg-error.a)
vantage_import_library(PkgConfig::sodium DEPENDS ${archives}/libsodium.a)
vantage_import_library(PkgConfig::sqlite DEPENDS ${archives}/libsqlite3.a ${CMAKE_DL_LIBS})
vantage_import_library(PkgConfig::xxhash DEPENDS ${archives}/libxxhash.a)
vantage_import_library(PkgConfig::zstd DEPENDS ${archives}/libzstd.a)
