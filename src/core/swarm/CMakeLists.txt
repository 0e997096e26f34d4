vantage_add_library(swarm DEPENDS vantage_node)
