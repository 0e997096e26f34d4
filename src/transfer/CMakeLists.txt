vantage_add_library(transfer DEPENDS vantage_client vantage_config vantage_crypto vantage_identity
                    spdlog::spdlog)
