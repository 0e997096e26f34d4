include(GNUInstallDirs)

install(TARGETS vantage)
install(FILES vantage.service vantage-hosts.path vantage-hosts.service
        DESTINATION lib/systemd/system)
install(FILES 30-vantage.conf DESTINATION lib/sysctl.d)
install(FILES vantage-modules.conf RENAME vantage.conf DESTINATION lib/modules-load.d)
install(FILES vantage.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES vantage.bash RENAME vantage
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES vantage.toml alerts.yml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(FILES ../LICENSE RENAME copyright TYPE DOC)
install(CODE "set(SOURCE_DIRECTORY \"${PROJECT_SOURCE_DIR}\")
              set(DOCUMENT_DIRECTORY \"${CMAKE_INSTALL_DOCDIR}\")"
        SCRIPT install_documents.cmake)

if(VANTAGE_PORTABLE_DIRECTORY)
  include(portable/packages.cmake)
else()
  set(CPACK_GENERATOR DEB TGZ)
endif()
set(notices ${CMAKE_INSTALL_DOCDIR}/THIRD-PARTY-NOTICES.txt)
install(CODE "execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/write_notices.sh\"
                              \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${notices}\"
                              ${portable_libraries} COMMAND_ERROR_IS_FATAL ANY)")
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Vantage authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Low-latency peer relay overlay")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Moves byte streams between homes and offices over the fastest route, and keeps
small requests fast while bulk transfers fill the same links.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libexpected-dev, libfmt-dev")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_POST_BUILD_SCRIPTS ${CMAKE_CURRENT_SOURCE_DIR}/set_tarball_owner.cmake)
include(CPack)
