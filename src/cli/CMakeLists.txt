pairstore_add_library(cli
  pairstore_manager_admin
  pairstore_host_client
  pairstore_cli_dev
  pairstore_host_gateway
  pairstore_host_initiator
  pairstore_cli_bench
  pairstore_daemon_nodes
  pairstore_manager
  pairstore_shelf_formatting
  pairstore_frontend_iscsi
  pairstore_frontend_nvme
  CLI11::CLI11
  nlohmann_json::nlohmann_json)
pairstore_add_source_directories(cli apply commands)

add_executable(pairstore main/main.cc)
target_link_libraries(pairstore PRIVATE pairstore_cli)
if(NOT PAIRSTORE_SANITIZERS)  # Sanitizers bring their own allocator.
  target_sources(pairstore PRIVATE main/allocator_options.cc)
  target_link_libraries(pairstore PRIVATE mimalloc)
endif()
