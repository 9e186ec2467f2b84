pairstore_add_test(access pairstore_host_client pairstore_controller pairstore_cli_dev pairstore_shelf_server
                   pairstore_simulated_runtime)
target_sources(access_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/fuzz/fuzz_cluster.cc)
