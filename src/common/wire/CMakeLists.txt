pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
wabp_add_library(wire wabp_core PkgConfig::sodium)
