add_executable(mirror_roofline mirror_roofline.cc)
target_link_libraries(mirror_roofline PRIVATE fmt::fmt Threads::Threads)

if(PAIRSTORE_IPSEC_MB AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_executable(deployed_roofline deployed_roofline.cc)
  # g++ 12 reports its own AVX-512 intrinsics as uninitialized (GCC bug 105593).
  target_compile_options(deployed_roofline PRIVATE -O3 -march=native
                         "$<$<CXX_COMPILER_ID:GNU>:-Wno-uninitialized;-Wno-maybe-uninitialized>")
  target_link_libraries(deployed_roofline PRIVATE ${IPSEC_MB_LIBRARY} PkgConfig::gcrypt
                        OpenSSL::Crypto PkgConfig::isal PkgConfig::uring Threads::Threads)
endif()
