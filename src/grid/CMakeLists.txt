find_library(CSV_LIBRARY csv REQUIRED)
wabp_add_library(grid wabp_core ${CSV_LIBRARY})
# wabp-substation must not load libcsv.
wabp_exclude_from_unity_build(input_file.cpp)
