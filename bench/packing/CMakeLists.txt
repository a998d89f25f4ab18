add_executable(codec_benchmark codec_benchmark.cpp)
find_package(benchmark REQUIRED)
target_link_libraries(codec_benchmark PRIVATE wabp_wire wabp_measurement wabp_planner wabp_power wabp_scenario
                                              benchmark::benchmark)
