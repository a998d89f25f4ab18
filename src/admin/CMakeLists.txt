wabp_add_library(admin wabp_config wabp_history wabp_page wabp_runtime)
foreach(file_name grid_map.js monitor.js)
  wabp_embed_text(wabp_admin ${PROJECT_SOURCE_DIR}/web/${file_name})
endforeach()
