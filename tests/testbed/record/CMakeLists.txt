wabp_add_tests(record wabp_record)
