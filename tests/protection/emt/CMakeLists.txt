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
# Release 0.4.0 refuses 7 of these 16 faults, most of which were selected for that reason. The limit applies to those
# faults alone, so the regression cases of seeds from 9000 are left out.
wabp_add_emt_test(one_core ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --match "^(?!.*-9[0-9][0-9][0-9]-)" --max-refused-percent 43.75 --jobs 1)
# The verdict of an expected failure: too many refusals, but neither a healthy trip nor a miss.
set(refusal_verdict "FAIL: 0 of [0-9]+ cases with a healthy trip. 0 of [0-9]+ faults missed")
# A known issue: one core misses the default limit of refusals.
wabp_add_emt_test(one_core_default_limit ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --match "^(?!.*-9[0-9][0-9][0-9]-)" --jobs 1)
set_tests_properties(emt.one_core_default_limit PROPERTIES PASS_REGULAR_EXPRESSION ${refusal_verdict})
wabp_add_emt_test(one_core_switching ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --match "(reclosing|second_fault|inrush)-9" --jobs 1)
# A known issue: one core refuses every bus fault, which is one of these four faults.
set_tests_properties(emt.one_core_switching PROPERTIES PASS_REGULAR_EXPRESSION ${refusal_verdict})
wabp_add_emt_test(one_core_switching_branches ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --match "(reclosing|second_fault|inrush)-9" --max-refused-percent 25 --jobs 1)
wabp_add_emt_test(one_core_failures ${emt_run} inject ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --count 1800 --min-tripped-percent 25 --jobs 1)
wabp_add_emt_test(one_core_feeder_faults ${emt_run} inject ${PROJECT_BINARY_DIR} ${case_directory} --cores 1
                  --match "9205-001|9215-002" --count 80 --min-tripped-percent 0 --jobs 1)
wabp_add_emt_test(two_cores ${emt_run} judge ${PROJECT_BINARY_DIR} ${case_directory} --jobs 1)
wabp_add_emt_test(instrument_failures ${emt_run} inject ${PROJECT_BINARY_DIR} ${case_directory} --count 540 --jobs 1)

# A separate set, because the limits above depend on the cases of cases.txt.
set(core_failure_directory ${CMAKE_CURRENT_BINARY_DIR}/core_failure_cases)
add_test(NAME emt.generate_core_failures COMMAND ${emt_run} generate ${core_failure_directory} --list
                                                 ${CMAKE_CURRENT_SOURCE_DIR}/core_failure_cases.txt --jobs 1)
set_tests_properties(emt.generate_core_failures PROPERTIES FIXTURES_SETUP emt_core_failure_cases)
add_test(NAME emt.core_failures COMMAND ${emt_run} inject ${PROJECT_BINARY_DIR} ${core_failure_directory} --count 84 --jobs 1)
set_tests_properties(emt.core_failures PROPERTIES FIXTURES_REQUIRED emt_core_failure_cases)

set(one_core_directory ${CMAKE_CURRENT_BINARY_DIR}/one_core_failure_cases)
add_test(NAME emt.generate_one_core_regressions COMMAND ${emt_run} generate ${one_core_directory} --list
                                                        ${CMAKE_CURRENT_SOURCE_DIR}/one_core_failure_cases.txt --jobs 1)
set_tests_properties(emt.generate_one_core_regressions PROPERTIES FIXTURES_SETUP emt_one_core_failure_cases)
add_test(NAME emt.one_core_regressions COMMAND ${emt_run} inject ${PROJECT_BINARY_DIR} ${one_core_directory} --cores 1
                                               --count 150 --min-tripped-percent 0 --jobs 1)
set_tests_properties(emt.one_core_regressions PROPERTIES FIXTURES_REQUIRED emt_one_core_failure_cases)

set(plant_directory ${CMAKE_CURRENT_BINARY_DIR}/plant_condition_cases)
add_test(NAME emt.generate_plant_conditions COMMAND ${emt_run} generate ${plant_directory} --list
                                                    ${CMAKE_CURRENT_SOURCE_DIR}/plant_condition_cases.txt --jobs 1)
set_tests_properties(emt.generate_plant_conditions PROPERTIES FIXTURES_SETUP emt_plant_condition_cases)
add_test(NAME emt.plant_conditions COMMAND ${emt_run} judge ${PROJECT_BINARY_DIR} ${plant_directory} --jobs 1)
set_tests_properties(emt.plant_conditions PROPERTIES FIXTURES_REQUIRED emt_plant_condition_cases)

add_test(NAME emt.bays COMMAND ${emt_run} bays ${PROJECT_BINARY_DIR} --seed 47001 --simulations 1 --draws 3 --jobs 1)

set(pulse_directory ${CMAKE_CURRENT_BINARY_DIR}/pulse_cases)
add_test(NAME emt.generate_pulse_cases COMMAND ${emt_run} generate ${pulse_directory} --list
                                               ${CMAKE_CURRENT_SOURCE_DIR}/pulse_cases.txt --draws 3 --jobs 1)
set_tests_properties(emt.generate_pulse_cases PROPERTIES FIXTURES_SETUP emt_pulse_cases)
# Adds a test of one pulse that the external fault of `case` once confirmed. Further arguments are options of `pulse`.
function(wabp_add_pulse_test name case)
  add_test(NAME emt.pulse_${name} COMMAND ${emt_run} pulse ${PROJECT_BINARY_DIR} ${pulse_directory}/${case}.json --jobs 1
                                          ${ARGN})
  set_tests_properties(emt.pulse_${name} PROPERTIES FIXTURES_REQUIRED emt_pulse_cases)
endfunction()
wabp_add_pulse_test(ringing_line 400kv/class_5p-88001-003-1 --seed 5 --number 188 --timings before)
wabp_add_pulse_test(saturated_single_core 400kv/ct_saturation-88001-003-1 --seed 8101 --number 167 --timings before --cores 1)
wabp_add_pulse_test(saturated_transformer_ct 230kv/through_fault_c200-88001-001-1 --seed 8103 --number 869 --timings before)
wabp_add_pulse_test(end_without_samples 230kv/through_fault_c800-88001-000-2 --seed 8103 --number 264 --timings onset)
wabp_add_pulse_test(leaving_the_filter 230kv/ct_saturation-88001-003 --seed 8103 --number 945 --timings before)
wabp_add_pulse_test(after_a_discharge 400kv/field-51001-005 --seed 702 --number 591 --timings onset)
wabp_add_pulse_test(taken_for_a_tap 230kv/field-73019-002 --seed 811 --number 2175 --timings onset)
wabp_add_pulse_test(weak_through_current 400kv/through_fault_c400-73019-003 --seed 812 --number 2904 --timings onset)
