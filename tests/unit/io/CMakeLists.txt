pairstore_add_test(io pairstore_io)
