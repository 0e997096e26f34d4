vantage_add_library(gateway DEPENDS vantage_anycast vantage_config vantage_io vantage_stream
                    TEST_DEPENDS vantage_transport)
# Beast 1.81 wrongly asserts that at least 5 bytes of a last chunk have arrived.
target_compile_definitions(vantage_gateway PRIVATE BOOST_DISABLE_ASSERTS)
