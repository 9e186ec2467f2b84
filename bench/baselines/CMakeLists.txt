add_executable(mirror_roofline mirror_roofline.cc)
target_link_libraries(mirror_roofline PRIVATE fmt::fmt Threads::Threads)
