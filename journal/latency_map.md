# A latency map of sites
