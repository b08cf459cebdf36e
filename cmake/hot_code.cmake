# A node that shares its core pays a walk of the page tables for each page of code that it runs
# after a wake-up (journal/crowded-hosts.md). Whatever links `lastin_hot_code` has the functions of
# hot_code.txt in one run of pages, together with their tables and constants.
set(names_file ${CMAKE_CURRENT_LIST_DIR}/hot_code.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${names_file})
file(STRINGS ${names_file} lines REGEX "^[^#]")
string(REPLACE " " ";" names "${lines}")

set(rules "")
foreach(name IN LISTS names)
  # A mangled name gives each part after its length. One with a * is a pattern already.
  if(NOT name MATCHES "[*]")
    string(REPLACE "::" ";" parts ${name})
    set(name "")
    foreach(part IN LISTS parts)
      string(LENGTH ${part} length)
      string(APPEND name ${length}${part})
    endforeach()
  endif()
  string(APPEND rules "    *(.text._Z*${name}* .text.hot._Z*${name}* .rodata._Z*${name}*)\n")
endforeach()
# The compiler pools numbers by file, and the linker would spread these few among the program's.
foreach(component IN ITEMS clock record arrival blame inband net job tasks)
  string(APPEND rules "    *liblastin_${component}.a:(.rodata.cst*)\n")
endforeach()

set(script ${PROJECT_BINARY_DIR}/hot_code.ld)
file(CONFIGURE OUTPUT ${script} CONTENT "SECTIONS {
  .text.node : {
${rules}  }
} INSERT BEFORE .text;
")

add_library(lastin_hot_code INTERFACE)
# gold and mold cannot add to their own scripts.
include(CheckLinkerFlag)
check_linker_flag(CXX LINKER:-T,${script} LASTIN_LINKER_TAKES_SCRIPT)
if(LASTIN_LINKER_TAKES_SCRIPT AND NOT LASTIN_SANITIZER)
  target_link_options(lastin_hot_code INTERFACE LINKER:-T,${script})
  set_property(TARGET lastin_hot_code PROPERTY INTERFACE_LINK_DEPENDS ${script})
endif()
