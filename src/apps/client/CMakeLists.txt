vantage_add_library(client DEPENDS vantage_io vantage_wire Threads::Threads)

if(WIN32)
  return()
endif()

# The installed library repeats the few sources that it uses from other directories, so that it
# depends only on fmt and tl::expected.
get_target_property(client_sources vantage_client SOURCES)
set(io_sources descriptor linux/descriptor linux/fork_handlers linux/local_socket linux/socket_io)
list(TRANSFORM io_sources REPLACE ".+" "../../platform/io/\\0.cc")
add_library(vantage_client_package STATIC ${client_sources} ${io_sources} ../../core/base/error.cc)
set_target_properties(vantage_client_package PROPERTIES OUTPUT_NAME vantage-client
                      EXPORT_NAME client POSITION_INDEPENDENT_CODE ON)
target_compile_features(vantage_client_package PUBLIC cxx_std_20)
target_include_directories(vantage_client_package PRIVATE .. ../../core ../../platform)
target_link_libraries(vantage_client_package PUBLIC fmt::fmt tl::expected Threads::Threads)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
write_basic_package_version_file(vantage-config-version.cmake COMPATIBILITY SameMajorVersion)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/vantage)
install(TARGETS vantage_client_package EXPORT vantage-targets ARCHIVE COMPONENT client
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT vantage-targets NAMESPACE vantage:: DESTINATION ${package_directory}
        COMPONENT client)
install(FILES vantage-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/vantage-config-version.cmake
        DESTINATION ${package_directory} COMPONENT client)
install(FILES client.h DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/vantage COMPONENT client)
install(FILES ../../core/base/bytes.h ../../core/base/error.h
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/vantage/base COMPONENT client)
