wabp_add_tests(catalog wabp_monitor)
