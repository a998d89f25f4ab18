add_test(NAME bench.metrics COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/bench/system
                                    /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/metrics_test.py)
