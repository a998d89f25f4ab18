pkg_check_modules(sqlite3 REQUIRED IMPORTED_TARGET GLOBAL sqlite3)
wabp_add_library(storage wabp_replication wabp_runtime PkgConfig::sqlite3 spdlog::spdlog Threads::Threads)
