wabp_add_library(injection wabp_runtime)
add_subdirectory(preload)
