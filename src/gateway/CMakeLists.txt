vantage_add_library(gateway DEPENDS vantage_config vantage_io vantage_stream
                    TEST_DEPENDS vantage_transport)
