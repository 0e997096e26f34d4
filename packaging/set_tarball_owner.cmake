# CPack stores the builder's user and umask in a tarball. Extraction by root would apply them, even
# to existing directories such as /usr/local/bin.
if(CPACK_GENERATOR STREQUAL "TGZ")
  execute_process(
    COMMAND tar --create --gzip --owner=root:0 --group=root:0 --mode=a+rX,go-w,g-s --file
            "${CPACK_PACKAGE_FILES}" "${CPACK_PACKAGE_FILE_NAME}"
    WORKING_DIRECTORY "${CPACK_TOPLEVEL_DIRECTORY}" COMMAND_ERROR_IS_FATAL ANY)
endif()
