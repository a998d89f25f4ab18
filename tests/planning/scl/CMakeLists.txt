wabp_add_tests(scl wabp_scl wabp_config)
