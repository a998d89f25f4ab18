add_executable(protection_study protection_study.cpp)
find_package(CLI11 REQUIRED)
target_link_libraries(protection_study PRIVATE wabp_closed_loop CLI11::CLI11)

add_executable(protection_benchmark protection_benchmark.cpp)
find_package(benchmark REQUIRED)
target_link_libraries(protection_benchmark PRIVATE wabp_closed_loop benchmark::benchmark)

add_executable(failure_sweep failure_sweep.cpp)
target_link_libraries(failure_sweep PRIVATE wabp_closed_loop CLI11::CLI11)
