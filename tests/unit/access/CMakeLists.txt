pairstore_add_test(access pairstore_client pairstore_controller pairstore_dev pairstore_shelf
                   pairstore_simulated_runtime)
target_sources(access_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/fuzz/fuzz_cluster.cc)
