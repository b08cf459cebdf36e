# Preloaded into every program, ahead of any sanitizer's runtime, so it must not need one.
add_library(shared_fs MODULE shared_fs.c)
target_compile_options(shared_fs PRIVATE -fno-sanitize=all -fvisibility=default)
target_link_options(shared_fs PRIVATE -fno-sanitize=all)
target_link_libraries(shared_fs PRIVATE ${CMAKE_DL_LIBS})
