pairstore_add_test(nvme pairstore_simulated_cluster)
# The same tests with the I/O queues on front-end threads.
gtest_discover_tests(nvme_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX threads.
                     PROPERTIES ENVIRONMENT PAIRSTORE_THREAD_MODE=always)
