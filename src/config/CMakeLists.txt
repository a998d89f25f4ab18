pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
wabp_add_library(config wabp_core PkgConfig::tomlplusplus)
