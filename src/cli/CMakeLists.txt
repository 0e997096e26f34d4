vantage_add_library(cli DEPENDS vantage_daemon CLI11::CLI11)

if(EXISTS ${PROJECT_SOURCE_DIR}/src/node/CMakeLists.txt
   AND EXISTS ${PROJECT_SOURCE_DIR}/src/routing/CMakeLists.txt)
  add_executable(vantage main.cc)
  target_link_libraries(vantage PRIVATE vantage_cli)
endif()
