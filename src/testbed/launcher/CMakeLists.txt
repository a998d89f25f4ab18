wabp_add_library(launcher wabp_checker wabp_emulator wabp_feed wabp_injection wabp_monitor wabp_planner wabp_process_bus
                 wabp_elastic_clock wabp_recording wabp_run_output wabp_storage wabp_timing)
