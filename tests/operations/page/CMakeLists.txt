wabp_add_tests(page wabp_monitor wabp_process)
add_dependencies(page_tests wabp)
