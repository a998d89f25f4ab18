wabp_add_tests(feed wabp_feed)
