pairstore_add_library(manager_console)

# Each asset becomes an entry of the table in assets.cc.
file(GLOB asset_files CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_files})
foreach(asset_file IN LISTS asset_files)
  cmake_path(GET asset_file FILENAME name)
  file(READ ${asset_file} contents)
  string(APPEND asset_entries "{\"${name}\", R\"asset(${contents})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT console/asset_entries.inc CONTENT "@asset_entries@" @ONLY)
target_include_directories(pairstore_manager_console SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
