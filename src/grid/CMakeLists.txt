find_library(CSV_LIBRARY csv REQUIRED)
wabp_add_library(grid wabp_core ${CSV_LIBRARY})
