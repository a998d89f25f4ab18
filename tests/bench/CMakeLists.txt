add_test(NAME bench.metrics COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/system
                                    /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/metrics_test.py)
add_test(NAME bench.time_breakdown COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/hosts
                                           /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/time_breakdown_test.py)
