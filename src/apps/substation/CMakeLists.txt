wabp_add_program(wabp-substation wabp_adapters wabp_admin wabp_config wabp_replacement wabp_runtime wabp_storage wabp_substation)
if(NOT WABP_SANITIZERS)
  # Saves 2 MB of resident memory.
  target_link_options(wabp-substation PRIVATE -static-libstdc++ -static-libgcc LINKER:--gc-sections)
endif()
wabp_exclude_from_unity_build(bundled_libraries.cpp)
