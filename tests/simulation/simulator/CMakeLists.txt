if(NOT PAIRSTORE_TEST_HOOKS)
  return()
endif()

pairstore_add_library(simulation pairstore_simulated_cluster pairstore_linearizability
                      pairstore_cli_bench pairstore_manager_moves)

add_executable(pairstore_simulator main/main.cc main/seed_runner.cc)
target_link_libraries(pairstore_simulator PRIVATE pairstore_simulation CLI11::CLI11)
add_dependencies(test_programs pairstore_simulator)

# For the sanitizer build. scripts/test.sh runs more seeds in an optimized one.
add_test(NAME SimulatorTest.RandomSeeds COMMAND pairstore_simulator --seeds 2000:2100 --jobs 2)
add_test(NAME SimulatorTest.CompressionSeeds COMMAND pairstore_simulator --seeds 4000000:4000020 --jobs 2)
add_test(NAME SimulatorTest.DataShelfSeeds COMMAND pairstore_simulator --seeds 1000000:1000040 --jobs 2)
