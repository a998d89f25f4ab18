wabp_add_tests(wire wabp_wire)
