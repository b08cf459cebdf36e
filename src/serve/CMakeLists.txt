find_library(civetweb_library civetweb REQUIRED)
find_program(esbuild_program esbuild REQUIRED)
set(LASTIN_NODE_PATH /usr/share/nodejs CACHE PATH "The folder that holds react, react-dom and d3-array")

set(web ${PROJECT_SOURCE_DIR}/web)
set(page ${CMAKE_CURRENT_BINARY_DIR}/page)
set(page_files ${page}/index.html ${page}/app.js ${page}/app.css)
file(GLOB_RECURSE page_sources CONFIGURE_DEPENDS ${web}/src/*)
add_custom_command(
  OUTPUT ${page_files}
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${LASTIN_NODE_PATH}
          ${esbuild_program} src/app.tsx src/index.html --outdir=${page} --loader:.html=copy
          --bundle --minify --jsx=automatic --target=es2020 --log-level=warning
  WORKING_DIRECTORY ${web}
  DEPENDS ${page_sources}
  COMMENT "Bundling the viewer's page"
  VERBATIM)

lastin_component(serve lastin_query lastin_net PkgConfig::sodium ${civetweb_library})
set_source_files_properties(page.cpp PROPERTIES OBJECT_DEPENDS "${page_files}"
                                                COMPILE_OPTIONS "-Wa,-I${page}")
