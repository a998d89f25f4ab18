wabp_add_tests(grid wabp_grid)
