wabp_add_subdirectories(.)
