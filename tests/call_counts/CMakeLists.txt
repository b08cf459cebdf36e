if(NOT LASTIN_SANITIZER) # Their malloc cannot be wrapped.
  add_library(call_counts MODULE call_counts.c)
  target_compile_options(call_counts PRIVATE -fvisibility=default)
endif()
