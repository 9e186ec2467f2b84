include(CMakePackageConfigHelpers)

install(TARGETS pairstore)
install(TARGETS pairstore_library EXPORT pairstore)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)

set(cmake_package_directory lib/cmake/pairstore)
install(EXPORT pairstore NAMESPACE pairstore:: FILE pairstore-config.cmake
        DESTINATION ${cmake_package_directory})
write_basic_package_version_file(pairstore-config-version.cmake COMPATIBILITY SameMajorVersion)
configure_file(pairstore.pc.in pairstore.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pairstore-config-version.cmake
        DESTINATION ${cmake_package_directory})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pairstore.pc DESTINATION lib/pkgconfig)

# Every daemon's unit differs only in its role and arguments.
function(pairstore_install_unit role arguments)
  configure_file(systemd/daemon.service.in pairstore-${role}@.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pairstore-${role}@.service
          DESTINATION lib/systemd/system)
endfunction()
foreach(role IN ITEMS controller shelf manager etcd)
  pairstore_install_unit(${role} "%i")
endforeach()
pairstore_install_unit(watchdog "%i-watchdog --no-restart")
install(FILES systemd/pairstore-attach@.service systemd/pairstore-connect.service
              systemd/pairstore-device@.service DESTINATION lib/systemd/system)
install(FILES systemd/device_unit.sh DESTINATION share/pairstore)
install(FILES 99-pairstore-nbd.rules DESTINATION lib/udev/rules.d)
install(FILES systemd/sysusers.conf RENAME pairstore.conf DESTINATION lib/sysusers.d)

install(FILES completion.sh RENAME pairstore DESTINATION share/bash-completion/completions)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
        DESTINATION share/doc/pairstore)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples
        DESTINATION share/doc/pairstore)
install(FILES ${PROJECT_SOURCE_DIR}/monitoring/alerts.yml DESTINATION share/pairstore)
install(DIRECTORY multipath DESTINATION share/pairstore)

set(CPACK_GENERATOR DEB)
# dpkg sorts a version with a tilde before the release.
string(JOIN "~" CPACK_DEBIAN_PACKAGE_VERSION ${PROJECT_VERSION} ${PAIRSTORE_PRERELEASE})
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "pairstore maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Block storage on high-availability controller pairs")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
include(CPack)
