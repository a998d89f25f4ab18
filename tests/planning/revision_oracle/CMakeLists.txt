add_test(NAME revision_oracle COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/revision_oracle.py
                                      ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --sequences 20)
set_tests_properties(revision_oracle PROPERTIES COST 10 TIMEOUT 900)
