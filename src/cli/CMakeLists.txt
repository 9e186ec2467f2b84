pairstore_add_library(cli
  pairstore_admin
  pairstore_client
  pairstore_dev
  pairstore_gateway
  pairstore_load
  pairstore_manager
  pairstore_nvme
  CLI11::CLI11
  nlohmann_json::nlohmann_json)
set_source_files_properties(command.cc PROPERTIES COMPILE_DEFINITIONS
                            PAIRSTORE_VERSION="${PROJECT_VERSION}")

add_executable(pairstore main/main.cc)
target_link_libraries(pairstore PRIVATE pairstore_cli)
if(NOT PAIRSTORE_SANITIZERS)  # Sanitizers bring their own allocator.
  target_sources(pairstore PRIVATE main/allocator_options.cc)
  target_link_libraries(pairstore PRIVATE mimalloc)
endif()
