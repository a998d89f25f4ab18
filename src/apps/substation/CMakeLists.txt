wabp_add_program(wabp-substation wabp_adapters wabp_admin wabp_catalog wabp_replacement wabp_runtime wabp_storage wabp_substation)
if(NOT WABP_SANITIZERS)
  # Saves resident memory; see journal/substation-memory.md. The linker discards the archives' unused members.
  target_link_options(wabp-substation PRIVATE -static-libstdc++ -static-libgcc LINKER:-z,pack-relative-relocs
                      LINKER:--whole-archive,-l:libsodium.a,-l:libsqlite3.a,-l:libzstd.a,--no-whole-archive)
endif()
wabp_optimize_sources_for_size(bundled_libraries.cpp)
