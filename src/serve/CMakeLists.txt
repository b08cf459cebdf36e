find_package(Boost 1.74 REQUIRED)
set(LASTIN_NODE_PATH /usr/share/nodejs CACHE PATH "The folder that holds react, react-dom and d3-array")
find_program(esbuild_program esbuild HINTS ${LASTIN_NODE_PATH}/.bin REQUIRED)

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

lastin_component(serve lastin_query lastin_net PkgConfig::sodium Boost::headers)
# Asio's queues have locks, so its fences, which ThreadSanitizer cannot follow, order nothing more.
target_compile_definitions(lastin_serve PRIVATE BOOST_BEAST_USE_STD_STRING_VIEW
                                                BOOST_ASIO_DISABLE_FENCED_BLOCK)
set_source_files_properties(page.cpp PROPERTIES OBJECT_DEPENDS "${page_files}"
                                                COMPILE_OPTIONS "-Wa,-I${page}")
