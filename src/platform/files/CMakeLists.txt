wabp_add_library(files wabp_core nlohmann_json::nlohmann_json)
# The daemons need no transactions.
wabp_exclude_from_unity_build(file_writer.cpp)
wabp_optimize_for_size(wabp_files)
