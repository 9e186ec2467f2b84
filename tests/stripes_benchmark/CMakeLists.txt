add_executable(stripes_benchmark stripes_benchmark.cc)
target_link_libraries(stripes_benchmark PRIVATE pairstore_shelf pairstore_shelf_client
                                                pairstore_stripes pairstore_uring)
