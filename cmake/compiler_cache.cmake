# No object holds the path of its clone, so with ccache one clone's build warms another's. Debug
# information names sources from the top of the clone, which is where to start a debugger.
# A path must therefore never be a definition: tests have tests/support/built_files.h instead.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)

find_program(ccache_program ccache)
if(ccache_program)
  foreach(language C CXX)
    set(CMAKE_${language}_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ${ccache_program})
  endforeach()
endif()
