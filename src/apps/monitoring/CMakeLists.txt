vantage_add_library(monitoring DEPENDS vantage_io vantage_membership boost_json prometheus-cpp::core)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
file(READ status_page.html status_page)
file(CONFIGURE OUTPUT status_page.inc CONTENT "R\"page(@status_page@)page\"" @ONLY)
target_include_directories(vantage_monitoring PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
