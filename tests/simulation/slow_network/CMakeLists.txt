if(PAIRSTORE_TEST_HOOKS)
  pairstore_add_test(slow_network pairstore_simulation spdlog::spdlog)
endif()
