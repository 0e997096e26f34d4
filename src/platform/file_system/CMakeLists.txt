vantage_add_library(file_system DEPENDS vantage_io)
target_sources(vantage_file_system PRIVATE linux/case_folding.cc linux/posix_file_system.cc)
