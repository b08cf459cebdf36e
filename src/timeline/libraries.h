// Tells the libraries that a program stands on by their files' names. It needs no C++ runtime.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <string_view>

namespace lastin::timeline {

// A call is named by so many of its innermost frames. If a library has them all, the library's
// entry point and the executable's next frames follow.
inline constexpr std::size_t kInnerFrames = 5;

inline bool file_starts_with(std::string_view path, std::initializer_list<std::string_view> names) {
  path.remove_prefix(path.rfind('/') + 1);
  return std::ranges::any_of(names, [&](std::string_view name) { return path.starts_with(name); });
}

inline bool is_openmp_runtime(std::string_view path) {
  return file_starts_with(path,
                          {"libgomp", "libomp.", "libomp-", "libiomp5", "libnvomp", "libcraymp"});
}

// The system's and the compilers' own, and lastin's.
inline bool is_system_library(std::string_view path) {
  return is_openmp_runtime(path) ||
         file_starts_with(
             path, {"[vdso", "ld-", "libc.", "libc-", "libpthread", "librt.", "libm.", "libm-",
                    "libmvec", "libgcc_s", "libstdc++", "libc++", "libgfortran", "libifcore",
                    "libimf", "libsvml", "libasan", "libtsan", "liblastin"});
}

}  // namespace lastin::timeline
