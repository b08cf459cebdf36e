#include "mpi/thread_log.h"

namespace lastin::mpi {

void ThreadLog::change(CommunicatorChange change) {
  const auto* owned = new CommunicatorChange(std::move(change));
  note({.handle = Handle{reinterpret_cast<std::uintptr_t>(owned)}, .kind = EventKind::change});
}

void ThreadLog::region_edge(std::string_view name, const std::uintptr_t* stack) {
  entered_ = clock_.now();
  site_ = sites_.find_region(name.substr(0, kMaxNameBytes), stack);
  first_poll_ = last_poll_ = {};
  leave();
}

ThreadLog* ThreadLogs::take() {
  const std::lock_guard lock(mutex_);
  if (unused_.empty()) {
    unused_.push_back(logs_.emplace_back(std::make_unique<ThreadLog>(clock, sites)).get());
  }
  ThreadLog* log = unused_.back();
  unused_.pop_back();
  log->note({.kind = EventKind::new_thread});
  return log;
}

void ThreadLogs::give_back(ThreadLog* log) {
  log->sites_.clear();  // It points into a stack that is about to go.
  const std::lock_guard lock(mutex_);
  unused_.push_back(log);
}

void ThreadLogs::list(std::vector<ThreadLog*>& known) const {
  const std::lock_guard lock(mutex_);
  while (known.size() < logs_.size()) known.push_back(logs_[known.size()].get());
}

}  // namespace lastin::mpi
