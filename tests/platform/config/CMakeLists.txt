wabp_add_tests(config wabp_config)
