pairstore_add_library(protocol pairstore_config protobuf::libprotobuf-lite OpenSSL::Crypto)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
set_source_files_properties(process_control.cc PROPERTIES COMPILE_DEFINITIONS
                            PAIRSTORE_VERSION="${PAIRSTORE_VERSION}")
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(outputs ${generated_directory}/protocol/${stem}.pb.cc
              ${generated_directory}/protocol/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc --cpp_out=lite:${generated_directory} -I${PROJECT_SOURCE_DIR}/src
            ${schema}
    DEPENDS ${schemas})
  target_sources(pairstore_protocol PRIVATE ${outputs})
endforeach()
target_include_directories(pairstore_protocol SYSTEM PUBLIC ${generated_directory})

# The descriptors of the journal's messages, for unknown_fields.cc.
set(descriptors ${generated_directory}/protocol/pool_state.descriptors)
add_custom_command(
  OUTPUT ${descriptors}.inc
  COMMAND protobuf::protoc --descriptor_set_out=${descriptors} --include_imports
          -I${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR}/pool_state.proto
  COMMAND ${CMAKE_COMMAND} -DINPUT=${descriptors} -DOUTPUT=${descriptors}.inc -P
          ${CMAKE_CURRENT_SOURCE_DIR}/embed_bytes.cmake
  DEPENDS ${schemas})
target_sources(pairstore_protocol PRIVATE ${descriptors}.inc)
