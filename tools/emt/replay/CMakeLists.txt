file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(emt_replay ${sources})
target_link_libraries(emt_replay PRIVATE wabp_command_replay wabp_comtrade wabp_config wabp_iec61850 wabp_measurement
                                         wabp_timing nlohmann_json::nlohmann_json)
