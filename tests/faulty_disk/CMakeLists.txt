add_library(faulty_disk SHARED faulty_disk.cpp)
target_include_directories(faulty_disk PUBLIC .)
set_target_properties(faulty_disk PROPERTIES CXX_VISIBILITY_PRESET default)
