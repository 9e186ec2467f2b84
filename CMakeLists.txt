cmake_minimum_required(VERSION 3.25)
project(pairstore VERSION 0.3.0 LANGUAGES CXX)
# "dev" until PROJECT_VERSION is released, and then empty.
set(PAIRSTORE_PRERELEASE dev)
string(JOIN - PAIRSTORE_VERSION ${PROJECT_VERSION} ${PAIRSTORE_PRERELEASE})

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(PAIRSTORE_BUILD_TESTS "Build the tests" OFF)
option(PAIRSTORE_TEST_HOOKS "Compile probes and mutations in; never for a release" OFF)
set(PAIRSTORE_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-semantic-interposition)
# clang reports a deprecated call inside the std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
# In a unity build both compilers take source files for headers: clang reports no unused constant,
# and g++ reports members whose type is in an anonymous namespace.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wunused-const-variable=1;-Wno-subobject-linkage>")
# g++ 12 reports overlapping copies in correct uses of std::string (GCC bug 105329).
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(PAIRSTORE_TEST_HOOKS)
  add_compile_definitions(PAIRSTORE_TEST_HOOKS)
endif()
if(PAIRSTORE_SANITIZERS)
  add_compile_options(-fsanitize=${PAIRSTORE_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PAIRSTORE_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

pairstore_add_subdirectories(src)
pairstore_add_subdirectories(bench)
add_subdirectory(packaging)
if(PAIRSTORE_BUILD_TESTS)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  enable_testing()
  add_custom_target(test_programs)  # All that CTest and tests/fuzz/run.sh run.
  pairstore_add_subdirectories(tests)
endif()
