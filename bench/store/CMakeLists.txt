add_library(store_driver STATIC store_driver.cc)
target_link_libraries(store_driver PUBLIC pairstore_store_worker pairstore_cli_bench pairstore_shelf_server
                                          pairstore_shelf_client CLI11::CLI11)
foreach(program IN ITEMS store_drain stripes_benchmark)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE store_driver mimalloc)
endforeach()
