target_sources(vantage PRIVATE vantage.rc)
# Declares localtime_r().
target_compile_definitions(vantage_mirror PUBLIC _POSIX_THREAD_SAFE_FUNCTIONS)

configure_file(${PROJECT_SOURCE_DIR}/LICENSE LICENSE.txt COPYONLY)
set(installer ${PROJECT_BINARY_DIR}/vantage-${PROJECT_VERSION}.msi)
add_custom_command(
  OUTPUT ${installer}
  COMMAND ${CMAKE_STRIP} -o vantage.exe $<TARGET_FILE:vantage>
  COMMAND wixl --arch x64 --output unfinished.msi -D Version=${PROJECT_VERSION}
          -D Libraries=../../bin ${CMAKE_CURRENT_SOURCE_DIR}/vantage.wxs
  # wixl cannot add the directory to PATH.
  COMMAND msibuild unfinished.msi -i ${CMAKE_CURRENT_SOURCE_DIR}/Environment.idt
          -q "INSERT INTO InstallExecuteSequence (Action, Sequence) VALUES ('RemoveEnvironmentStrings', 3300)"
          -q "INSERT INTO InstallExecuteSequence (Action, Sequence) VALUES ('WriteEnvironmentStrings', 5200)"
  COMMAND ${CMAKE_COMMAND} -E rename unfinished.msi ${installer}
  DEPENDS vantage vantage.wxs Environment.idt
  VERBATIM)
add_custom_target(installer DEPENDS ${installer})
