wabp_add_tests(adapters wabp_adapters wabp_config wabp_process wabp_process_bus)

add_library(leap_second MODULE preload/leap_second.cpp)
add_test(NAME adapters.arrival_time_after_leap_second
         COMMAND adapters_tests --gtest_filter=PacketSocketTest.ArrivalTimeIsOnTheSharedTimeScale)
set_tests_properties(
  adapters.arrival_time_after_leap_second
  PROPERTIES ENVIRONMENT LD_PRELOAD=$<TARGET_FILE:leap_second> ENVIRONMENT_MODIFICATION
             "ASAN_OPTIONS=string_append::verify_asan_link_order=0")
