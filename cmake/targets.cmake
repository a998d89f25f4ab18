# Builds everything that users run, without the tests.
add_custom_target(programs)

# Adds each child of `directory` that has a CMakeLists.txt.
function(wabp_add_subdirectories directory)
  file(GLOB list_files CONFIGURE_DEPENDS ${directory}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH child_directory)
    add_subdirectory(${child_directory})
  endforeach()
endfunction()

# Builds the current directory's sources as wabp_<name>. Further arguments are its dependencies.
function(wabp_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(wabp_${name} STATIC ${sources})
  target_include_directories(wabp_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(wabp_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY WABP_LIBRARIES wabp_${name})
endfunction()

# Adds the sources in the given subdirectories of the current directory to wabp_<name>.
function(wabp_add_source_directories name)
  list(TRANSFORM ARGN APPEND /*.cpp)
  file(GLOB sources CONFIGURE_DEPENDS ${ARGN})
  target_sources(wabp_${name} PRIVATE ${sources})
endfunction()

# Compiles the given sources of the current directory separately, so that a program can link one without the others.
function(wabp_exclude_from_unity_build)
  set_source_files_properties(${ARGN} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()

# Lowers the optimization level of `target`, which must contain no hot code, to compile it faster.
function(wabp_reduce_optimization target)
  target_compile_options(${target} PRIVATE $<$<CONFIG:Release>:-O1>)
endfunction()

# Unrolls the loops over three phases in `target`, which runs for each sample; see journal/cost-of-a-tick.md.
# Without errno, a square root is one instruction.
function(wabp_optimize_for_speed target)
  target_compile_options(${target} PRIVATE -fno-math-errno)
  if(NOT WABP_SANITIZERS)
    target_compile_options(${target} PRIVATE $<$<CONFIG:Release>:-O3>)
  endif()
endfunction()

# Optimizes `target` for size, because a daemon's start-up code stays resident.
function(wabp_optimize_for_size target)
  target_compile_options(${target} PRIVATE $<$<CONFIG:Release>:-Os>)
endfunction()

# The same for the given sources of the current directory.
function(wabp_optimize_sources_for_size)
  wabp_exclude_from_unity_build(${ARGN})
  set_source_files_properties(${ARGN} PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-Os>)
endfunction()

# Builds the current directory's sources as the installed program `name`. Further arguments are its dependencies.
function(wabp_add_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
  target_compile_definitions(${name} PRIVATE WABP_VERSION="${PROJECT_VERSION}")
  add_dependencies(programs ${name})
  install(TARGETS ${name})
endfunction()

# Builds the current directory's sources as a library for LD_PRELOAD. Further arguments are its dependencies.
function(wabp_add_preload_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(${name} MODULE ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN} ${CMAKE_DL_LIBS})
  target_link_options(${name} PRIVATE LINKER:--exclude-libs,ALL)
  if(NOT WABP_SANITIZERS)
    # The shared libstdc++ would add to each substation's resident memory.
    target_link_options(${name} PRIVATE -static-libstdc++ -static-libgcc)
  endif()
  # Fortified headers define some of the interposed functions inline.
  target_compile_options(${name} PRIVATE -U_FORTIFY_SOURCE)
  # The launcher finds the library at ../lib/wabp/ from its own executable, in the build tree and installed.
  set_target_properties(${name} PROPERTIES CXX_VISIBILITY_PRESET hidden
                                           LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/wabp)
  add_dependencies(programs ${name})
  install(TARGETS ${name} LIBRARY DESTINATION lib/wabp)
endfunction()

# Builds the current directory's sources as <name>_tests. Further arguments are its dependencies.
# With ELASTIC_CLOCK, the tests and their child processes run on the elastic clock of docs/internals/testbed.md.
# SERIAL implies that, and no other test runs at the same time. LONG starts the tests before those of other suites.
function(wabp_add_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "SERIAL;ELASTIC_CLOCK;LONG" "" "")
  set(cost 0)
  if(ARG_LONG)
    set(cost 10)
  endif()
  set(main_library GTest::gtest_main)
  if(ARG_SERIAL OR ARG_ELASTIC_CLOCK)
    set(main_library elastic_clock_main)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  # At -Og, GCC reports false uninitialized reads in Boost.Container.
  target_compile_options(${name}_tests PRIVATE $<$<CONFIG:Release>:-Og>
                                               $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  target_link_libraries(${name}_tests PRIVATE ${ARG_UNPARSED_ARGUMENTS} ${main_library} GTest::gmock)
  target_compile_definitions(${name}_tests PRIVATE WABP_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                                   WABP_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  gtest_discover_tests(${name}_tests TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       NO_PRETTY_VALUES PROPERTIES RUN_SERIAL ${ARG_SERIAL} COST ${cost} TIMEOUT 600)
endfunction()

# Repeats tests of <name>_tests as one test, with `scope = "host"` for each kill, restart and pause that names no scope.
# A watchdog hides the failure of a process from the witnesses' handover. Further arguments are GoogleTest patterns.
function(wabp_add_host_scope_test name test_name)
  list(JOIN ARGN ":" filter)
  add_test(NAME ${name}.HostScope.${test_name} COMMAND ${name}_tests --gtest_filter=${filter})
  set_tests_properties(${name}.HostScope.${test_name} PROPERTIES ENVIRONMENT WABP_FAILURE_SCOPE=host COST 100
                                                                 TIMEOUT 600)
endfunction()

# Makes the text of `file` available to `target` as a string literal: #include "<file name>.inc".
function(wabp_embed_text target file)
  cmake_path(GET file FILENAME file_name)
  file(READ ${file} text)
  set(output_directory ${CMAKE_CURRENT_BINARY_DIR}/embedded)
  file(CONFIGURE OUTPUT ${output_directory}/${file_name}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  target_include_directories(${target} PRIVATE ${output_directory})
endfunction()
