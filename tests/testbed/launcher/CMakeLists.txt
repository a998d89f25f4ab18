wabp_add_tests(launcher wabp_launcher ${CMAKE_DL_LIBS})
add_dependencies(launcher_tests wabp-injection)
