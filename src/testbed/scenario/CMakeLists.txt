wabp_add_library(scenario wabp_config wabp_network wabp_power wabp_wire)
# The injection library must not load the planner and its libraries.
wabp_exclude_from_unity_build(decision_trigger.cpp)
