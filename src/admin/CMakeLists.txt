if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/ha/CMakeLists.txt)
  return()
endif()
pairstore_add_library(admin pairstore_ha)
