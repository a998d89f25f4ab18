wabp_add_tests(network wabp_network)
