wabp_add_tests(runtime wabp_runtime)
