set(emt_run ${PROJECT_SOURCE_DIR}/tools/emt_run.py)
set(case_directory ${CMAKE_CURRENT_BINARY_DIR}/cases)

# Adds a test that reads the cases. Further arguments are its command.
function(wabp_add_emt_test name)
  add_test(NAME emt.${name} COMMAND ${ARGN})
  set_tests_properties(emt.${name} PROPERTIES FIXTURES_REQUIRED emt_cases)
endfunction()

add_test(NAME emt.generate COMMAND ${emt_run} generate ${case_directory} --list ${CMAKE_CURRENT_SOURCE_DIR}/cases.txt
                                   --jobs 2)
set_tests_properties(emt.generate PROPERTIES FIXTURES_SETUP emt_cases PROCESSORS 2)
add_test(NAME emt.remove_cases COMMAND ${CMAKE_COMMAND} -E rm -rf ${case_directory})
set_tests_properties(emt.remove_cases PROPERTIES FIXTURES_CLEANUP emt_cases)

wabp_add_emt_test(tool ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/tools WABP_BUILD=${PROJECT_BINARY_DIR}
                  WABP_CASES=${case_directory} /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/emt_test.py)
# Release 0.4.0 refuses 7 of these 16 faults, most of which were selected for that reason.
wabp_add_emt_test(one_core ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --max-refused-percent 43.75 --jobs 1)
wabp_add_emt_test(two_cores ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --jobs 1)
wabp_add_emt_test(instrument_failures ${emt_run} inject ${PROJECT_BINARY_DIR} ${case_directory} --count 400 --jobs 1)
