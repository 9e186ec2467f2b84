if(PAIRSTORE_TEST_HOOKS)
  pairstore_add_test(moves pairstore_manager_moves pairstore_simulation spdlog::spdlog)
endif()
