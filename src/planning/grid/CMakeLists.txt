find_library(CSV_LIBRARY csv REQUIRED)
find_package(ICU REQUIRED COMPONENTS uc)
wabp_add_library(grid wabp_core ${CSV_LIBRARY} ICU::uc)
# wabp-substation must not load libcsv or ICU.
wabp_exclude_from_unity_build(input_file.cpp)
