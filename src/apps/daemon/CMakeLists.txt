vantage_add_library(daemon DEPENDS vantage_enrolment vantage_gateway vantage_identity vantage_local_api
                    vantage_monitoring vantage_mirror vantage_node vantage_peer_distribution
                    vantage_routing)
target_compile_definitions(vantage_daemon PUBLIC VANTAGE_VERSION="${PROJECT_VERSION}")
