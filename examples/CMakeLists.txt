# Builds the example against an installed libpairstore.
cmake_minimum_required(VERSION 3.25)
project(append_records LANGUAGES CXX)

find_package(pairstore REQUIRED)
add_executable(append_records append_records.cc)
target_link_libraries(append_records PRIVATE pairstore::pairstore)
