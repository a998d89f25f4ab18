pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
wabp_add_library(replication wabp_control wabp_wire PkgConfig::zstd)
