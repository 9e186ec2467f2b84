if(NOT PAIRSTORE_TEST_HOOKS)
  return()
endif()

pairstore_add_library(simulation pairstore_simulated_cluster pairstore_linearizability
                      pairstore_load)

add_executable(pairstore_simulator main/main.cc main/seed_runner.cc)
target_link_libraries(pairstore_simulator PRIVATE pairstore_simulation CLI11::CLI11)

if(PAIRSTORE_SANITIZERS)
  set(seeds_per_test 25)
else()
  set(seeds_per_test 250)
endif()
foreach(test_index RANGE 7)
  math(EXPR first_seed "${test_index} * ${seeds_per_test}")
  math(EXPR end_seed "${first_seed} + ${seeds_per_test}")
  add_test(NAME SimulatorSeeds.From${first_seed}
           COMMAND pairstore_simulator --seeds ${first_seed}:${end_seed})
endforeach()
