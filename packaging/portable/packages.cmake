set(CPACK_GENERATOR RPM TGZ)
# Quoted arguments of write_notices.sh.
vantage_list_source_packages(portable_libraries ${VANTAGE_PORTABLE_DIRECTORY}/sources)
list(APPEND portable_libraries
     ${VANTAGE_PORTABLE_DIRECTORY}/toolchain/share/licenses/libstdc++/RUNTIME.LIBRARY.EXCEPTION)
list(TRANSFORM portable_libraries REPLACE ".+" "\"\\0\"")
list(JOIN portable_libraries " " portable_libraries)
# Without the C++ client library, which must match its user's compiler and fmt.
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} vantage Unspecified /)
set(CPACK_PACKAGE_FILE_NAME vantage-${PROJECT_VERSION}-portable)
set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_RPM_PACKAGE_DESCRIPTION "Moves byte streams between homes and offices over the fastest route.")
set(CPACK_RPM_PACKAGE_RELOCATABLE OFF)
set(CPACK_PACKAGE_RELOCATABLE OFF)
set(CPACK_RPM_PACKAGE_REQUIRES_POST /usr/sbin/useradd)
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_LIST_DIR}/rpm_post.sh)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_LIST_DIR}/rpm_preun.sh)
# The system's packages own these directories.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION
    /usr/lib/modules-load.d
    /usr/lib/sysctl.d /usr/lib/systemd /usr/lib/systemd/system /usr/share/bash-completion
    /usr/share/bash-completion/completions /usr/share/man /usr/share/man/man1)
