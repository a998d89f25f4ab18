add_library(decision_thread_audit MODULE audit_preload.cpp)
add_library(iteration_audit MODULE iteration_preload.cpp)
target_link_libraries(iteration_audit PRIVATE wabp_runtime)
set_target_properties(decision_thread_audit iteration_audit
                      PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
