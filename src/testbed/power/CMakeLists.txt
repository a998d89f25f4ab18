find_package(Eigen3 REQUIRED NO_MODULE)
wabp_add_library(power wabp_planner wabp_record wabp_simulated_equipment Eigen3::Eigen)
# Removes the NaN check from each complex multiplication.
target_compile_options(wabp_power PRIVATE -ffinite-math-only)
