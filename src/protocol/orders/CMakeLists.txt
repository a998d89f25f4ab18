wabp_add_library(control wabp_wire)
