lastin_component(tasks lastin_job)

# What applications link.
add_library(lastin SHARED api.cpp)
set_source_files_properties(api.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON) # It is in both.
target_include_directories(lastin PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(lastin PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,lastin_capi> lastin_tasks
                                     lastin_hot_code)
target_compile_options(lastin PRIVATE -ffunction-sections)
add_library(lastin::lastin ALIAS lastin)
set(exports ${PROJECT_SOURCE_DIR}/cmake/exports.map)
target_compile_features(lastin PUBLIC cxx_std_20)
target_link_options(lastin PRIVATE LINKER:--version-script=${exports},--as-needed)
# The soname changes only when linked programs need a rebuild.
set_target_properties(lastin PROPERTIES LINK_DEPENDS ${exports} VERSION ${PROJECT_VERSION}
                                        SOVERSION 0.1)
