# Adds every directory below parent_directory that has a CMakeLists.txt.
function(pairstore_add_subdirectories parent_directory)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${parent_directory}/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory as the library pairstore_<name>. Further arguments are dependencies.
function(pairstore_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  add_library(pairstore_${name} STATIC ${sources})
  set_target_properties(pairstore_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(pairstore_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                      ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(pairstore_${name} PUBLIC ${ARGN})
endfunction()

# Adds the subdirectories that follow name to the library pairstore_<name>.
function(pairstore_add_source_directories name)
  foreach(directory IN LISTS ARGN)
    file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc ${directory}/*.h)
    target_sources(pairstore_${name} PRIVATE ${sources})
  endforeach()
endfunction()

# Builds the current directory as the GoogleTest program <name>_test.
function(pairstore_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES UNITY_BUILD ON)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  add_dependencies(test_programs ${name}_test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
