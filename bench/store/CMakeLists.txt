foreach(program IN ITEMS store_drain store_scale)
  add_executable(${program} ${program}.cc store_driver.cc)
  target_link_libraries(${program} PRIVATE pairstore_log_store pairstore_load
                                           pairstore_shelf pairstore_shelf_client CLI11::CLI11)
endforeach()
