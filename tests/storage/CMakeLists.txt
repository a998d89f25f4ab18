wabp_add_tests(storage wabp_storage)
