if(PAIRSTORE_TEST_HOOKS)
  pairstore_add_test(moves pairstore_migration pairstore_simulation spdlog::spdlog)
endif()
