find_package(ICU REQUIRED COMPONENTS uc)
find_package(pugixml REQUIRED)
wabp_add_library(scl wabp_adapters wabp_grid ICU::uc pugixml::pugixml)
wabp_reduce_optimization(wabp_scl)
