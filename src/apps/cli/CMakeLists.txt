wabp_add_program(wabp wabp_core)
wabp_reduce_optimization(wabp)

# Adds the current directory's subcommands to `wabp`. The arguments are their dependencies.
function(wabp_add_commands)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  target_sources(wabp PRIVATE ${sources})
  target_link_libraries(wabp PRIVATE ${ARGN})
endfunction()

wabp_add_subdirectories(.)
