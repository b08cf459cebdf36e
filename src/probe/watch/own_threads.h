// What the kernel tells of this process's threads. Nothing here allocates, since an overdue thread
// may hold the allocator's lock.
#pragma once

#include <dirent.h>

#include "probe/watch/kept_file.h"
#include "timeline/thread_peek.h"

namespace lastin::watch {

// Any thread may use it. The first few threads' files are kept open, and the others cannot be read
// while a standard descriptor is closed.
timeline::ThreadPeek peek_at(pid_t thread);
// On the watchdog. Whether the thread has never been within `bytes` of its stack's end.
bool has_kept_clear_of_stacks_end(pid_t thread, std::size_t bytes);
void close_threads_files();

void each_own_thread(KeptFile& list, auto visit) {
  list.with("/proc/self/task", [&](int folder) {
    lseek(folder, 0, SEEK_SET);
    alignas(dirent64) std::array<char, 4'096> entries{};
    for (long size = 0; (size = syscall(SYS_getdents64, folder, &entries, sizeof entries)) > 0;) {
      for (long place = 0; place < size;) {
        const auto* entry = reinterpret_cast<const dirent64*>(&entries[place]);
        const auto thread = static_cast<pid_t>(std::strtol(entry->d_name, nullptr, 10));
        if (thread > 0) visit(thread);
        place += entry->d_reclen;
      }
    }
  });
}

}  // namespace lastin::watch
