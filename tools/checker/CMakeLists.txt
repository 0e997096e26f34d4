# Depends on no protocol code, so a bug there cannot also hide in the checker.
vantage_add_library(checker DEPENDS vantage_base PkgConfig::isal)

add_executable(vantage-check-history main.cc)
target_link_libraries(vantage-check-history PRIVATE vantage_checker)
