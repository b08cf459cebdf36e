// What the kernel tells of this process's threads. Nothing here allocates, since an overdue thread
// may hold the allocator's lock.
#pragma once

#include "timeline/thread_peek.h"

namespace lastin::watch {

// It reads through descriptors that are kept for as long as the thread lives. Any thread may use
// it.
timeline::ThreadPeek peek_at(pid_t thread);
// On the watchdog. Whether the thread has never been within `bytes` of its stack's end.
bool has_kept_clear_of_stacks_end(pid_t thread, std::size_t bytes);
void close_threads_files();

}  // namespace lastin::watch
