wabp_add_commands(wabp_launcher)
wabp_embed_text(wabp ${PROJECT_SOURCE_DIR}/scenarios/demo.toml)
