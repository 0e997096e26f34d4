vantage_add_library(member_log DEPENDS vantage_membership vantage_wire)
if(TARGET member_log_test)
  # GCC 12 reports a false overread in the three-way comparison of two vectors of bytes.
  target_compile_options(member_log_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
endif()
