wabp_add_tests(equipment SERIAL wabp_adapters wabp_planner wabp_process wabp_storage)
add_dependencies(equipment_tests wabp-master wabp-substation)
