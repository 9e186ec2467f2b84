add_library(pairstore_library SHARED client.cc client_thread.cc)
set_target_properties(pairstore_library PROPERTIES OUTPUT_NAME pairstore EXPORT_NAME pairstore
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(pairstore_library PUBLIC $<INSTALL_INTERFACE:include>
                           $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(pairstore_library PUBLIC cxx_std_23)
target_link_libraries(pairstore_library PRIVATE pairstore_protocol_api pairstore_host_client pairstore_runtime_linux)
target_link_options(pairstore_library PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)

add_executable(append_records ${PROJECT_SOURCE_DIR}/examples/append_records.cc)
target_link_libraries(append_records PRIVATE pairstore_library)
