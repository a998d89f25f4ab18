wabp_add_library(grid wabp_core)
