file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(record_load ${sources})
set_target_properties(record_load PROPERTIES UNITY_BUILD ON)
target_include_directories(record_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(record_load PRIVATE pairstore_library fmt::fmt nlohmann_json::nlohmann_json
                                          OpenSSL::Crypto Threads::Threads)
