vantage_add_library(relay DEPENDS vantage_link)
