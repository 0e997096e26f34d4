# Installs CHANGELOG.md and docs/ of SOURCE_DIRECTORY side by side in DOCUMENT_DIRECTORY. A link to
# any other part of the repository becomes text.
set(destination "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/${DOCUMENT_DIRECTORY}")
file(INSTALL ${SOURCE_DIRECTORY}/docs/ ${SOURCE_DIRECTORY}/CHANGELOG.md
     DESTINATION ${CMAKE_INSTALL_PREFIX}/${DOCUMENT_DIRECTORY})

file(GLOB_RECURSE pages RELATIVE ${destination} ${destination}/*.md)
foreach(page IN LISTS pages)
  file(READ ${destination}/${page} text)
  if(page STREQUAL CHANGELOG.md)
    set(root "")
    string(REGEX REPLACE "\\]\\(docs/" "](./" text "${text}")
  else()
    # The relative paths from the page to docs/ and to the repository's root.
    string(REGEX REPLACE "[^/]+/" "../" documents ${page})
    string(REGEX REPLACE "[^/]+$" "" documents ${documents})
    set(root "${documents}../")
    string(REPLACE "](${root}CHANGELOG.md" "](${documents}CHANGELOG.md" text "${text}")
  endif()
  string(REPLACE "." "\\." root_pattern "${root}")
  string(REGEX REPLACE "\\[([^]]+)\\]\\(${root_pattern}([A-Za-z][^):#]*)(#[^)]*)?\\)"
         "\\1 (`\\2` in the source tree)" text "${text}")
  file(WRITE ${destination}/${page} "${text}")
endforeach()
