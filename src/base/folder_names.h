// Looks into a folder with no lock and no allocation, so that a process which was just cloned may.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace lastin {

// Calls `visit(name)` for each entry of the open folder that does not begin with a dot.
void for_each_name(int folder, auto visit) {
  syscall(SYS_lseek, folder, 0L, SEEK_SET);
  alignas(dirent64) std::array<char, 4'096> entries{};
  for (long size = 0; (size = syscall(SYS_getdents64, folder, &entries, sizeof entries)) > 0;) {
    for (long place = 0; place < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[place]);
      if (entry->d_name[0] != '.') visit(entry->d_name);
      place += entry->d_reclen;
    }
  }
}

// Makes a network file system ask its server about that file, or that folder's names, whatever it
// remembers and however it is mounted.
inline void revalidate(int folder, const char* name) {
  struct statx unused {};
  syscall(SYS_statx, folder, name, AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &unused);
}

}  // namespace lastin
