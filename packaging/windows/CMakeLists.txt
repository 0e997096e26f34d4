target_sources(vantage PRIVATE vantage.rc)
# Declares localtime_r().
target_compile_definitions(vantage_mirror PUBLIC _POSIX_THREAD_SAFE_FUNCTIONS)

configure_file(${PROJECT_SOURCE_DIR}/LICENSE LICENSE.txt COPYONLY)
vantage_list_source_packages(source_packages ${VANTAGE_WINDOWS_DIRECTORY}/sources)
set(installer ${PROJECT_BINARY_DIR}/vantage-${PROJECT_VERSION}.msi)
add_custom_command(
  OUTPUT ${installer}
  COMMAND ${CMAKE_STRIP} -o vantage.exe $<TARGET_FILE:vantage>
  COMMAND ${PROJECT_SOURCE_DIR}/packaging/write_notices.sh THIRD-PARTY-NOTICES.txt
          ${source_packages} g++-mingw-w64-x86-64-posix libgcrypt-mingw-w64-dev
          libgpg-error-mingw-w64-dev mingw-w64-x86-64-dev
  COMMAND wixl --arch x64 --output unfinished.msi -D Version=${PROJECT_VERSION}
          ${CMAKE_CURRENT_SOURCE_DIR}/vantage.wxs
  # wixl cannot add the directory to PATH.
  COMMAND msibuild unfinished.msi -i ${CMAKE_CURRENT_SOURCE_DIR}/Environment.idt
          -q "INSERT INTO InstallExecuteSequence (Action, Sequence) VALUES ('RemoveEnvironmentStrings', 3300)"
          -q "INSERT INTO InstallExecuteSequence (Action, Sequence) VALUES ('WriteEnvironmentStrings', 5200)"
  COMMAND ${CMAKE_COMMAND} -E rename unfinished.msi ${installer}
  DEPENDS vantage vantage.wxs Environment.idt ../write_notices.sh
  VERBATIM)
add_custom_target(installer DEPENDS ${installer})
