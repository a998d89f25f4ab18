wabp_add_library(campaign wabp_checker wabp_simulation Threads::Threads)
