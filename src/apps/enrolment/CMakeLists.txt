vantage_add_library(enrolment
  DEPENDS vantage_config vantage_directory vantage_link vantage_membership vantage_wire PkgConfig::sodium
  TEST_DEPENDS vantage_node)
