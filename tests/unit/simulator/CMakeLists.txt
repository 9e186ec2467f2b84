if(PAIRSTORE_TEST_HOOKS)
  pairstore_add_test(simulator pairstore_simulation)
endif()
