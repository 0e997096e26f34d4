vantage_add_library(simulator DEPENDS vantage_network vantage_node vantage_membership vantage_stream vantage_swarm
                    vantage_io Threads::Threads)

# A program that links this has no real cryptography.
add_library(fast_crypto OBJECT fast_crypto/fast_crypto.cc)
target_link_libraries(fast_crypto PUBLIC vantage_simulator PkgConfig::isal)

add_executable(vantage-sim main.cc)
target_link_libraries(vantage-sim PRIVATE fast_crypto)
