# What `cmake --install` and the Debian package hold: the command, every shared library under src/,
# the public headers, and the files by which builds and shells find them. All can be moved as one.
include(CMakePackageConfigHelpers)

get_directory_property(folders SUBDIRECTORIES)
list(FILTER folders INCLUDE REGEX "/src/(probe/)?[^/]+$")
foreach(folder IN LISTS folders)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(type ${target} TYPE)
    if(type MATCHES "^(SHARED|MODULE)_LIBRARY$")
      set_target_properties(${target} PROPERTIES INSTALL_RPATH $ORIGIN BUILD_WITH_INSTALL_RPATH ON)
      install(TARGETS ${target} EXPORT lastin LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}
              INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
    endif()
  endforeach()
endforeach()

cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_BINDIR}
           OUTPUT_VARIABLE bin_to_lib)
# Otherwise CMake leaves room for the path with empty entries, which mean the current folder.
set_target_properties(lastin_cli PROPERTIES INSTALL_RPATH $ORIGIN/${bin_to_lib}
                                            BUILD_WITH_INSTALL_RPATH ON)
install(TARGETS lastin_cli)
install(DIRECTORY include/lastin TYPE INCLUDE)
install(FILES scripts/completion.bash RENAME lastin
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY docs examples TYPE DOC USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/lastin)
install(EXPORT lastin NAMESPACE lastin:: FILE lastinConfig.cmake DESTINATION ${package_dir})
write_basic_package_version_file(lastinConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/lastinConfigVersion.cmake DESTINATION ${package_dir})

cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}
           OUTPUT_VARIABLE lib_to_include)
configure_file(cmake/lastin.pc.in lastin.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/lastin.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The lastin developers")
set(CPACK_PACKAGE_DESCRIPTION "lastin records who was last at each barrier of a long run, and why.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION devel)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
