wabp_add_library(feed wabp_power wabp_runtime)
