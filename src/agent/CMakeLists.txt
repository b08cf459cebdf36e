lastin_component(agent lastin_job lastin_steps)
file(GLOB parts CONFIGURE_DEPENDS timelines/*.cpp reduce/*.cpp walk/*.cpp stacks/*.cpp missing/*.cpp
     facts/*.cpp links/*.cpp)
target_sources(lastin_agent PRIVATE ${parts})

# The process around it, which probes look for beside themselves.
pkg_check_modules(libdw IMPORTED_TARGET GLOBAL libdw)
if(libdw_FOUND)
  file(GLOB process CONFIGURE_DEPENDS process/*.cpp)
  add_executable(lastin-agent ${process} ../os/program/usual_stack.cpp)
  target_link_libraries(lastin-agent PRIVATE lastin_agent lastin_launch PkgConfig::libdw)
  set_target_properties(lastin-agent PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
  install(TARGETS lastin-agent RUNTIME DESTINATION ${CMAKE_INSTALL_LIBDIR})
endif()
