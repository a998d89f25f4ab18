wabp_add_library(runtime wabp_core wabp_wire spdlog::spdlog Threads::Threads)
# The injection library must not load spdlog.
wabp_exclude_from_unity_build(clock.cpp)
wabp_optimize_sources_for_size(daemon.cpp)
