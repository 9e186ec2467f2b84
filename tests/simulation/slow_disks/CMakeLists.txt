if(PAIRSTORE_TEST_HOOKS)
  pairstore_add_test(slow_disks pairstore_simulation spdlog::spdlog)
endif()
