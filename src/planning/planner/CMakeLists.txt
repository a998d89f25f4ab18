wabp_add_library(planner wabp_partition wabp_authority wabp_config wabp_control wabp_wire nlohmann_json::nlohmann_json)
wabp_add_subdirectories(.)
