wabp_add_library(checker wabp_catalog wabp_page wabp_record wabp_replication nlohmann_json::nlohmann_json)
wabp_embed_text(wabp_checker ${PROJECT_SOURCE_DIR}/web/run_report.js)
