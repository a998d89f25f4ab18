wabp_add_library(page Boost::headers fmt::fmt)
wabp_embed_text(wabp_page ${PROJECT_SOURCE_DIR}/web/common.css)
wabp_embed_text(wabp_page ${PROJECT_SOURCE_DIR}/web/common.js)
