pairstore_add_library(protocol_api pairstore_protocol pairstore_runtime_tls Boost::headers
                      nlohmann_json::nlohmann_json Threads::Threads)
target_compile_definitions(pairstore_protocol_api PRIVATE BOOST_BEAST_USE_STD_STRING_VIEW)
