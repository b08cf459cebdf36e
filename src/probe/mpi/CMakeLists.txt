# MPI is optional: each ABI among the libraries that pkg-config knows gets a probe.
include(CheckSymbolExists)
set(abi_macros MPI_ABI_VERSION OPEN_MPI MPICH)
set(abi_names mpi-abi openmpi mpich)
# A program may need a newer C++ runtime than ours, and only the first to be loaded counts.
set(keep_to_itself -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL,--as-needed,-z,defs)

add_library(lastin-regions SHARED preload/no_regions.cpp)
target_include_directories(lastin-regions PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_options(lastin-regions PRIVATE LINKER:--as-needed)

set(LASTIN_MPI_PACKAGES "ompi-c;mpich" CACHE STRING "The pkg-config names of the MPI libraries")
if(NOT TARGET lastin-agent OR NOT CMAKE_SYSTEM_PROCESSOR MATCHES "^(x86_64|aarch64)$")
  return()
endif()
file(GLOB probe_sources CONFIGURE_DEPENDS *.cpp ../watch/*.cpp preload/loaded_object.cpp
     preload/mapped_files.cpp)

# These run inside programs, launchers and shells, where no sanitizer's runtime has a place. Stubs
# and wrappers leave the frames that call sites are found by only if they are optimised.
function(runs_in_programs target)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src
                                               ${PROJECT_SOURCE_DIR}/include)
  target_compile_options(${target} PRIVATE -fno-sanitize=all -fno-exceptions -U_GLIBCXX_ASSERTIONS
                                           -O2 -fomit-frame-pointer)
  target_link_options(${target} PRIVATE -fno-sanitize=all ${keep_to_itself})
  target_link_libraries(${target} PRIVATE ${CMAKE_DL_LIBS} Threads::Threads)
endfunction()

# The probe for the ABI that PACKAGE's mpi.h has under DEFINITION. Libraries of one ABI share a
# probe, which is built from the first one's header.
function(add_probe package definition)
  set(flags ${${package}_CFLAGS_OTHER} ${definition})
  set(CMAKE_REQUIRED_INCLUDES ${${package}_INCLUDE_DIRS})
  list(JOIN flags " " CMAKE_REQUIRED_FLAGS)
  set(CMAKE_REQUIRED_QUIET ON)
  set(abi "")
  foreach(macro name IN ZIP_LISTS abi_macros abi_names)
    check_symbol_exists(${macro} mpi.h ${package}${definition}_has_${macro})
    if(${package}${definition}_has_${macro} AND NOT abi)
      set(abi ${name})
    endif()
  endforeach()
  if(NOT abi)
    message(FATAL_ERROR "${package} has the ABI of neither Open MPI, MPICH nor the MPI standard")
  elseif(TARGET lastin-for-${abi})
    return()
  endif()

  add_library(lastin-for-${abi} MODULE ${probe_sources})
  runs_in_programs(lastin-for-${abi})
  # In one unit, every wrapper would take in the slow paths too, and minutes to compile.
  set_target_properties(lastin-for-${abi} PROPERTIES UNITY_BUILD OFF)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    target_compile_options(lastin-for-${abi} PRIVATE -mprfchw)
  else() # A wrapper reads its return address from its frame, which must stay, and not be signed.
    target_compile_options(lastin-for-${abi} PRIVATE -mbranch-protection=bti
                                                     -fno-optimize-sibling-calls)
  endif()
  # A probe takes the library's header and not the library (preload/slots.h).
  target_include_directories(lastin-for-${abi} SYSTEM PRIVATE ${${package}_INCLUDE_DIRS})
  target_compile_definitions(lastin-for-${abi} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_compile_options(lastin-for-${abi} PRIVATE ${flags}
    "SHELL:-include ${CMAKE_CURRENT_SOURCE_DIR}/preload/library_symbols.h")
  target_link_options(lastin-for-${abi} PRIVATE
    LINKER:--version-script=${PROJECT_SOURCE_DIR}/cmake/exports.map
    LINKER:--wrap=_Unwind_Find_FDE,--wrap=dl_iterate_phdr) # See unwind_lookup.cpp.
  set(probes ${probes} lastin-for-${abi} PARENT_SCOPE)
endfunction()

foreach(package IN LISTS LASTIN_MPI_PACKAGES)
  pkg_check_modules(${package} ${package})
  if(NOT ${package}_FOUND)
    continue()
  endif()
  # The first library is MPI itself, and the rest are what it needs.
  list(GET ${package}_LINK_LIBRARIES 0 library)
  add_library(mpi::${package} UNKNOWN IMPORTED GLOBAL)
  set_target_properties(mpi::${package} PROPERTIES
    IMPORTED_LOCATION ${library}
    INTERFACE_INCLUDE_DIRECTORIES "${${package}_INCLUDE_DIRS}"
    INTERFACE_COMPILE_DEFINITIONS "OMPI_SKIP_MPICXX;MPICH_SKIP_MPICXX")
  add_probe(${package} "")
  add_probe(${package} -DMPI_ABI) # MPICH 5's header has the standard ABI too.
endforeach()

if(probes)
  add_library(lastin-mpi MODULE preload/loaded_object.cpp preload/mapped_files.cpp
                                preload/last_exit_handler.cpp preload/open_mpi_lists.cpp
                                preload/preload.cpp preload/srun_exports.cpp preload/signal_stacks.cpp preload/stubs.cpp)
  runs_in_programs(lastin-mpi)
  target_link_options(lastin-mpi PRIVATE LINKER:-z,nodelete) # It has an exit handler.
  add_dependencies(lastin-mpi lastin-agent ${probes})
endif()
