cmake_minimum_required(VERSION 3.25)
project(lastin VERSION 0.2.0 DESCRIPTION "A profiler that names the cause of each slow barrier"
        LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)

option(BUILD_TESTING "Build the tests and benchmarks" ON)
set(LASTIN_SANITIZER "" CACHE STRING "What -fsanitize= gets, such as thread")
if(LASTIN_SANITIZER)
  add_compile_options(-fsanitize=${LASTIN_SANITIZER} -fno-sanitize-recover=undefined)
  # GCC's guess goes wrong on instrumented std::optional. The release build keeps the warning.
  add_compile_options(-Wno-maybe-uninitialized)
  add_link_options(-fsanitize=${LASTIN_SANITIZER})
endif()

option(LASTIN_PORTABLE "Need no C++ library of the machine that runs it, as in the archive" OFF)
if(LASTIN_PORTABLE)
  # The unwinder stays the machine's, since exceptions pass between a program and its library.
  add_link_options(-static-libstdc++ -shared-libgcc LINKER:--as-needed)
  add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
endif()

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

include(cmake/component.cmake)
include(GNUInstallDirs)

file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt src/probe/*/CMakeLists.txt)
if(NOT LASTIN_PORTABLE)
  file(GLOB examples CONFIGURE_DEPENDS examples/*/CMakeLists.txt)
  list(APPEND parts ${examples})
endif()
if(BUILD_TESTING)
  enable_testing()
  find_package(GTest REQUIRED)
  file(GLOB checks CONFIGURE_DEPENDS bench/*/CMakeLists.txt tests/*/CMakeLists.txt)
  # Last, since its timed tests wait for all others.
  list(FILTER checks EXCLUDE REGEX /tests/e2e/)
  list(APPEND parts ${checks} tests/e2e/CMakeLists.txt)
endif()
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/install.cmake)
