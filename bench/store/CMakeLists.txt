foreach(program IN ITEMS store_drain store_scale)
  add_executable(${program} ${program}.cc store_driver.cc)
  target_link_libraries(${program} PRIVATE pairstore_log_store pairstore_in_place_store pairstore_load
                                           pairstore_shelf pairstore_shelf_client CLI11::CLI11)
endforeach()

# Needs librocksdb-dev.
add_executable(map_designs EXCLUDE_FROM_ALL map_designs.cc store_driver.cc)
target_link_libraries(map_designs PRIVATE pairstore_buffered_tree pairstore_load rocksdb)
