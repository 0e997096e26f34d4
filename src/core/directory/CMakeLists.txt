vantage_add_library(directory DEPENDS vantage_member_log vantage_stream vantage_wire)
target_compile_definitions(vantage_directory PRIVATE VANTAGE_VERSION="${PROJECT_VERSION}")
