pairstore_add_test(iscsi pairstore_simulated_cluster)
# The same tests with the sessions' sockets on front-end threads.
gtest_discover_tests(iscsi_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX threads.
                     PROPERTIES ENVIRONMENT PAIRSTORE_THREAD_MODE=always)
