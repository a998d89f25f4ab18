# Installs the systemd units and the documentation, and defines the target `package`, which builds a Debian package.

# The units name absolute paths, so they are generated once `cmake --install --prefix` is known.
foreach(role master substation)
  install(CODE "
    set(role ${role})
    set(program_directory \"${CMAKE_INSTALL_BINDIR}\")
    cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX OUTPUT_VARIABLE prefix)
    cmake_path(ABSOLUTE_PATH program_directory BASE_DIRECTORY \"\${prefix}\")
    set(capabilities \"$<$<STREQUAL:${role},substation>:CAP_NET_RAW>\")
    set(reload_settings \"\")
    if($<STREQUAL:${role},substation>)
      file(READ \"${PROJECT_SOURCE_DIR}/packaging/substation_reload.in\" reload_settings)
      string(CONFIGURE \"\${reload_settings}\" reload_settings @ONLY)
    endif()
    configure_file(\"${PROJECT_SOURCE_DIR}/packaging/daemon.service.in\"
                   \"\$ENV{DESTDIR}\${prefix}/lib/systemd/system/wabp-${role}@.service\" @ONLY NO_SOURCE_PERMISSIONS)
    configure_file(\"${PROJECT_SOURCE_DIR}/packaging/wait_clock.service.in\"
                   \"\$ENV{DESTDIR}\${prefix}/lib/systemd/system/wabp-wait-clock.service\" @ONLY NO_SOURCE_PERMISSIONS)")
endforeach()
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME wabp.conf)
install(FILES README.md CHANGELOG.md TYPE DOC OPTIONAL)
install(DIRECTORY docs examples TYPE DOC)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/wabp)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "wabp maintainers <wabp@localhost>")
set(CPACK_PACKAGE_DESCRIPTION "Isolates a faulted element of a power grid with the fewest breakers.
Includes the master and substation daemons, the planner and a testbed.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "chrony | linuxptp, sqlite3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
