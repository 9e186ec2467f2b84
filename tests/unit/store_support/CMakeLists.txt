pairstore_add_library(store_support pairstore_store GTest::gtest)
target_include_directories(pairstore_store_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
