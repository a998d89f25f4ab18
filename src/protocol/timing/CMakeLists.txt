wabp_add_library(timing wabp_wire)
