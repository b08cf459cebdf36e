#include "probe/mpi/thread.h"

#include <sys/mman.h>

#include <new>

#include "probe/mpi/python_stack.h"
#include "probe/watch/watchdog.h"

namespace lastin::mpi {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
pthread_key_t thread_end;
Thread* unused = nullptr;  // Of threads that have ended, so there are only as many as ran at once.
std::uint32_t lanes = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// Past the segment's lanes, a thread's arrivals still count, but no walk sees its calls.
timeline::Lane* new_lane() {
  if (lanes < timeline::Segment::kLanes) {
    process.segment->lanes_used = lanes + 1;
    return &process.segment->lanes[lanes];
  }
  void* const lane = mmap(nullptr, sizeof(timeline::Lane), PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return lane != MAP_FAILED ? static_cast<timeline::Lane*>(lane) : nullptr;
}

}  // namespace

void Thread::prepare() {
  watch::start_watchdog({&process.segment->watched, [] { return process.system.ticks(); },
                         process.system.ticks_per_ms(), ask_python_for_sample, prompt_python});
  System::wake_agent();
  pthread_key_create(&thread_end, [](void* ended) {
    const Lock lock(process.notes_mutex);
    static_cast<Thread*>(ended)->lane_.watch().release();
    static_cast<Thread*>(ended)->next_unused_ = unused;
    unused = static_cast<Thread*>(ended);
    if (unused->index_ == 0) process.usual_thread = nullptr;
    own_ = nullptr;
  });
}

Thread* Thread::take() {
  {
    const Lock lock(process.notes_mutex);
    if (unused != nullptr) {
      own_ = unused;
      unused = unused->next_unused_;
    } else {
      timeline::Lane* const lane = new_lane();
      if (lane == nullptr) return process.give_up(), nullptr;
      void* const memory =
          lanes == 0 ? first_thread.data() : std::aligned_alloc(alignof(Thread), sizeof(Thread));
      if (memory == nullptr) return process.give_up(), nullptr;
      own_ = new (memory) Thread(*lane, static_cast<std::uint16_t>(lanes++));
    }
  }
  pthread_setspecific(thread_end, own_);
  own_->inside_ = nullptr;
  own_->sites_.restart();
  own_->lane_.start();
  if (own_->index_ == 0) {
    if (!process.concurrent && process.system.has_quick_ticks()) {
      process.usual_thread = __builtin_thread_pointer();
    }
    // Any other is watched once it calls MPI. One that only marks regions is idle between them.
    own_->lane_.watch().watch(0);
    own_->lane_.watch().polled(process.system.ticks());
  }
  return own_;
}

timeline::OpIndex Thread::find_op(const Caller& caller) {
  const std::uint64_t began = process.system.ticks();
  lane_.watch().watch(index_);
  const timeline::OpIndex op = sites_.find(caller);
  lane_.own_time_since(began, true);
  return op;
}

void Thread::cross_region_edge(std::string_view name, const std::uintptr_t* stack) {
  // The whole stack counts, since a model's timers make all these calls from one place.
  const Caller caller{"", stack, timeline::hash_bytes(name)};
  timeline::OpIndex op = 0;
  if (sites_.expects(caller)) {
    op = sites_.take_expected();
  } else {
    const std::uint64_t began = process.system.ticks();
    op = sites_.find(caller, name);
    lane_.own_time_since(began);
  }
  name.empty() ? sites_.end_region() : sites_.begin_region();
  lane_.enter(op, {});
  lane_.pass();
}

void* Thread::grow(std::size_t bytes) {
  std::free(scratch_);
  scratch_ = std::malloc(2 * bytes);
  scratch_bytes_ = scratch_ != nullptr ? 2 * bytes : 0;
  return scratch_;
}

}  // namespace lastin::mpi
