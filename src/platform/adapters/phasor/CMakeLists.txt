wabp_add_library(phasor wabp_core)
