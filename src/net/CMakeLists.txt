# Debian's and conda-forge's packages of it have only the headers in common.
find_path(utf8cpp_folder utf8.h PATH_SUFFIXES utf8cpp REQUIRED)
add_library(utf8cpp INTERFACE IMPORTED GLOBAL)
target_include_directories(utf8cpp INTERFACE ${utf8cpp_folder})

lastin_component(net lastin_arrival lastin_timeline PkgConfig::sodium utf8cpp)
