add_executable(ingest_benchmark ingest_benchmark.cpp)
target_link_libraries(ingest_benchmark PRIVATE wabp_master wabp_measurement wabp_planner wabp_power wabp_replication
                                               wabp_runtime wabp_scenario)
