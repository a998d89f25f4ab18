foreach(method install package)
  add_test(NAME packaging.${method}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed_demo_test.sh ${method} ${PROJECT_BINARY_DIR})
  set_tests_properties(packaging.${method} PROPERTIES RUN_SERIAL ON TIMEOUT 600)
endforeach()
