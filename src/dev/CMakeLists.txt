if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/ha/CMakeLists.txt)
  return()
endif()
pairstore_add_library(dev pairstore_admin pairstore_daemon)
