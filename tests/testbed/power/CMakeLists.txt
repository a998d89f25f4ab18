wabp_add_tests(power wabp_power)
