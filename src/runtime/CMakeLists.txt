wabp_add_library(runtime wabp_core spdlog::spdlog Threads::Threads)
# The injection library must not load spdlog.
wabp_exclude_from_unity_build(clock.cpp)
