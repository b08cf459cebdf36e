#include "probe/mpi/task_steps.h"

namespace lastin::mpi::tasks {

struct Iteration {
  std::atomic<std::uint64_t> unfinished;  // Its tasks, and one more until it is closed.
  Iteration* next;
};

namespace {

// Larger data is sent to all for tasks to work on, and in many pieces.
constexpr std::uint64_t kMostValueBytes = 256;

struct Submitter {
  Iteration* open;
  unsigned depth;
  std::uintptr_t value;  // It has been shared, and the rank has not arrived.
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit thread_local Submitter submitter [[gnu::tls_model("initial-exec")]]{};
// These are under lock_calls().
Iteration* oldest = nullptr;
Iteration* newest = nullptr;
Communicator* iterations = nullptr;
Communicator* values = nullptr;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// Under lock_calls(), and in the call that the thread has just entered.
void arrive(Thread& thread, Communicator& barrier) {
  timeline::add_arrival(*process.segment,
                        thread.lane().arrival(barrier.slot, barrier.generations++));
  process.any_generation = true;
}

void arrive_with_value(Thread& thread, const Caller& caller) {
  const timeline::OpIndex op = thread.op_ending_at(caller);
  const Lock lock = lock_calls();
  thread.lane().enter(op, {});
  arrive(thread, *values);
  thread.lane().pass();
  submitter.value = 0;
}

}  // namespace

void open_iteration(const Caller& caller) {
  const Call call(caller, Call::submits);
  Thread* const thread = own_thread();
  if (!call.is_programs() || thread == nullptr || submitter.depth++ > 0) return;
  const Lock lock = lock_calls();
  if (iterations == nullptr) iterations = communicators.invent("iteration", 0, thread->lane().op());
  if (iterations == nullptr) return;
  submitter.open = Buffer<Iteration>(0).release();
  if (submitter.open == nullptr) return process.give_up();
  submitter.open->unfinished = 1;
  (oldest != nullptr ? newest->next : oldest) = submitter.open;
  newest = submitter.open;
}

void close_iteration(const Caller& caller) {
  Thread* const thread = submitter.depth > 0 ? own_thread() : nullptr;
  if (thread == nullptr || --submitter.depth > 0) return;
  enter_and_count_down(*thread, thread->op_ending_at(caller),
                       std::exchange(submitter.open, nullptr));
  thread->lane().pass();
}

Iteration* join_iteration() {
  Iteration* const iteration = submitter.open != nullptr ? submitter.open : running_iteration();
  if (iteration != nullptr) iteration->unfinished.fetch_add(1, std::memory_order_relaxed);
  return iteration;
}

// Only the last to end takes the lock, under which arrivals are written in the order of their
// times.
void enter_and_count_down(Thread& thread, timeline::OpIndex op, Iteration* iteration) {
  std::uint64_t left = iteration != nullptr ? iteration->unfinished.load() : 0;
  while (left > 1 && !iteration->unfinished.compare_exchange_weak(left, left - 1)) {
  }
  const Lock lock(process.calls_mutex, left == 1);
  thread.lane().enter(op, {});
  if (left != 1) return;
  iteration->unfinished = 0;
  while (oldest != nullptr && oldest->unfinished == 0) {
    arrive(thread, *iterations);
    std::free(std::exchange(oldest, oldest->next));
  }
}

void leave_iteration(Iteration* iteration) {
  if (iteration != nullptr) --iteration->unfinished;
}

void share_value(const Caller& caller, std::uintptr_t data, std::uint64_t bytes, MPI_Comm comm) {
  Thread* const thread = own_thread();
  if (thread == nullptr || bytes > kMostValueBytes) return;
  {
    const Lock lock = lock_calls();
    const Communicator* const among = communicators.find(comm);
    const Communicator* const world = communicators.find(MPI_COMM_WORLD);
    if (iterations != nullptr || among == nullptr || among->members != world->members) return;
    if (values == nullptr) values = communicators.invent("acquire", 1, thread->lane().op());
    if (values == nullptr) return;
  }
  if (submitter.value != 0) arrive_with_value(*thread, caller);
  submitter.value = data;
}

void acquired(const Caller& caller, std::uintptr_t data) {
  if (submitter.value != data || data == 0) return;
  if (Thread* const thread = own_thread()) arrive_with_value(*thread, caller);
}

void end_steps(const Caller& caller) { acquired(caller, submitter.value); }

}  // namespace lastin::mpi::tasks
