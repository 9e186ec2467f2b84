add_executable(status_publisher status_publisher/main.cc)
target_link_libraries(status_publisher PRIVATE pairstore_daemon_nodes)

pairstore_add_test(daemon pairstore_daemon_nodes pairstore_simulated_runtime)
add_dependencies(daemon_test status_publisher)
target_compile_definitions(daemon_test
                           PRIVATE STATUS_PUBLISHER_PATH="$<TARGET_FILE:status_publisher>")
