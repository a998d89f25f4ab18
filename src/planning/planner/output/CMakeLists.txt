wabp_add_library(plan_output wabp_adapters wabp_plan_revision wabp_page)
wabp_embed_text(wabp_plan_output ${PROJECT_SOURCE_DIR}/web/grid_map.js)
wabp_embed_text(wabp_plan_output ${PROJECT_SOURCE_DIR}/web/plan_report.js)
wabp_reduce_optimization(wabp_plan_output)
