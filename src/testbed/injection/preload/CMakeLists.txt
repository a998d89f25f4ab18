file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(wabp-injection MODULE ${sources})
target_link_libraries(wabp-injection PRIVATE wabp_injection wabp_scenario ${CMAKE_DL_LIBS})
target_link_options(wabp-injection PRIVATE LINKER:--exclude-libs,ALL)
if(NOT WABP_SANITIZERS)
  # The shared libstdc++ and libsodium would add 1.6 MB to each substation's resident memory.
  target_link_options(wabp-injection PRIVATE -static-libstdc++ -static-libgcc LINKER:--gc-sections
                      LINKER:--whole-archive,-l:libsodium.a,--no-whole-archive)
endif()
# Fortified headers define some of the interposed functions inline.
target_compile_options(wabp-injection PRIVATE -U_FORTIFY_SOURCE)
# The launcher finds the library at ../lib/wabp/ from its own executable, in the build tree and installed.
set_target_properties(wabp-injection PROPERTIES CXX_VISIBILITY_PRESET hidden
                                                LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/wabp)
add_dependencies(programs wabp-injection)
install(TARGETS wabp-injection LIBRARY DESTINATION lib/wabp)
