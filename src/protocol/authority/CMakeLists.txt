wabp_add_library(authority wabp_wire)
