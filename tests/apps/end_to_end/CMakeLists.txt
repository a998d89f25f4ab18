wabp_add_tests(end_to_end SERIAL wabp_history wabp_launcher wabp_replacement nlohmann_json::nlohmann_json PkgConfig::httplib)
add_dependencies(end_to_end_tests programs)
add_library(failing_lookup MODULE preload/failing_lookup.cpp)
set_target_properties(failing_lookup PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_dependencies(end_to_end_tests decision_thread_audit iteration_audit failing_lookup)
wabp_add_host_scope_test(end_to_end Runs RunTest.HandsOver* RunTest.PowerLoss* RunTest.*EveryKindOfFailure
                         DecisionThreadTest.NeverAllocates* LivePage.HungMasters*)
set_tests_properties(end_to_end.HostScope.Runs PROPERTIES RUN_SERIAL ON)
