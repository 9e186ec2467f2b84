if(PAIRSTORE_TEST_HOOKS)
  pairstore_add_test(replication pairstore_simulation spdlog::spdlog)
endif()
