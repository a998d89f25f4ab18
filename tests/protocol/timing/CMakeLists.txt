wabp_add_tests(timing wabp_timing)
