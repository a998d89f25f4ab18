pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
wabp_add_library(monitor wabp_admin wabp_comtrade wabp_planner PkgConfig::httplib)
wabp_reduce_optimization(wabp_monitor)
