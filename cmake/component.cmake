# lastin_component(NAME LIBRARY...): the static library lastin_NAME, from this folder's sources.
function(lastin_component name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(lastin_${name} STATIC ${sources})
  target_include_directories(lastin_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                   ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(lastin_${name} PUBLIC ${ARGN})
  # Those that have some of hot_code.txt.
  if(name MATCHES "^(base|clock|record|arrival|blame|inband|net|job|tasks|replay)$")
    target_compile_options(lastin_${name} PRIVATE -ffunction-sections)
  endif()
endfunction()
