wabp_add_library(runtime wabp_core spdlog::spdlog Threads::Threads)
