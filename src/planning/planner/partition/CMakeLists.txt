find_library(METIS_LIBRARY metis REQUIRED)
wabp_add_library(partition wabp_grid ${METIS_LIBRARY})
