find_package(ZLIB REQUIRED GLOBAL)
wabp_add_library(record wabp_files wabp_replication wabp_wire PkgConfig::zstd ZLIB::ZLIB)
