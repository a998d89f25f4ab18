add_test(NAME tools.check_links COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/tools
                                        /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/check_links_test.py)
add_test(NAME tools.audit_exemptions
         COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/tools:${PROJECT_SOURCE_DIR}/tests/support
                 /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/audit_exemption_test.py)
