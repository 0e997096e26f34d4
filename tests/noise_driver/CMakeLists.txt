if(BUILD_TESTING)
  add_executable(vantage-noise-driver main.cc)
  target_link_libraries(vantage-noise-driver PRIVATE vantage_crypto)
endif()
