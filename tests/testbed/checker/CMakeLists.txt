wabp_add_tests(checker wabp_checker)
