// One name for a file that was opened through a symbolic link, or by a path with "..".
#pragma once

#include <string>

namespace lastin::agent {

// It asks only the kernel's cache, and never the file's own file system, which may be the one that
// hangs. If that does not know the whole path, it stays as it is.
std::string real_path(const std::string& path);

}  // namespace lastin::agent
