#include "probe/mpi/tasks.h"

#include "probe/mpi/task_steps.h"
#include "timeline/handover.h"

namespace lastin::mpi::tasks {
namespace {

using timeline::Handover;
using timeline::mixed;
using timeline::OpIndex;
using timeline::SiteIndex;

// A program may give each task a name of its own. Further ones are named by their functions.
constexpr std::size_t kMostNames = 48;

// Tasks of one name, on one thread.
struct TaskKind {
  SiteIndex site;
  OpIndex op;
};

// It has no destructor, since a thread can outlive the probe's.
struct Own {
  Thread* thread;
  FlatMap<TaskKind> kinds;
  FlatMap<OpIndex> parts;  // Of tasks that call the runtime.
  TaskKind running;
  Iteration* iteration;
  SiteIndex latest_call;  // In the running task.
  OpIndex between_waits;  // An op with no length.
  bool works;             // It has run a task, so it is idle between them.
  Call::Kind in_call;
  enum : std::uint8_t { unasked, other, carrier } role;
};

// What other threads read of a lane, or tell it.
struct alignas(64) Shared {
  std::atomic<std::uint64_t> ended_ticks;  // Its latest task or transfer.
  std::atomic<std::uint64_t> woken_ticks;  // These three are a Release.
  std::atomic<std::uint64_t> waker_ticks;
  std::atomic<std::uint16_t> waker;
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit thread_local Own own [[gnu::tls_model("initial-exec")]]{};
constinit std::array<Shared, timeline::Segment::kMostLanes> shared{};
constinit FlatMap<SiteIndex> sites;  // Under `notes_mutex`.
SiteIndex idle_site = 0;
SiteIndex called_site = 0;
OpIndex scheduling = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

SiteIndex site_of(std::string_view call, std::string_view region = {},
                  const void* function = nullptr) {
  static constinit timeline::Note note;  // Under `notes_mutex`.
  // A frame is a return address, and so is looked up just before itself.
  const Code code(reinterpret_cast<std::uintptr_t>(function) + 1);
  const std::uint16_t module = function != nullptr ? code.module() : 0;
  const Lock lock(process.notes_mutex);
  note.clear();
  note.text(call);
  note.text(region);
  if (module != 0) note.fixed(module), note.fixed(code.offset());
  SiteIndex* const site = sites.insert(timeline::hash_bytes(note.view()));
  if (site != nullptr && *site == 0) *site = process.writer->add_site(note);
  return site != nullptr ? *site : 0;
}

OpIndex add_op(SiteIndex from, SiteIndex to, SiteIndex region) {
  const Lock lock(process.notes_mutex);
  return process.writer->add_op(
      {from, to, region, own.thread != nullptr ? own.thread->index() : std::uint16_t{0}});
}

bool has_lane(const Thread& thread) { return thread.index() < process.lanes; }

TaskKind kind_of(std::string_view name, const void* function) {
  const auto key = mixed(timeline::hash_bytes(name), reinterpret_cast<std::uintptr_t>(function));
  if (const TaskKind* known = own.kinds.find(key)) [[likely]] {
    return *known;
  }
  if (own.kinds.size() >= kMostNames && !name.empty()) return kind_of({}, function);
  const timeline::OwnWork work = own.thread->lane().begin_own_work();
  std::array<char, 96> text{};
  std::size_t size = kTaskPrefix.copy(text.data(), text.size());
  size += name.copy(text.data() + size, text.size() - size);
  const SiteIndex site = site_of("", {text.data(), size}, function);
  const TaskKind kind{site, add_op(idle_site, idle_site, site)};
  if (TaskKind* const place = own.kinds.insert(key)) *place = kind;
  own.thread->lane().end_own_work(work);
  return kind;
}

// Of the running task, from its start or its latest call of the runtime.
OpIndex part_ending_at(SiteIndex site) {
  const SiteIndex from = std::exchange(own.latest_call, site);
  if (from == idle_site && site == idle_site) return own.running.op;
  OpIndex* const op = own.parts.insert(mixed(mixed(from, site), own.running.site));
  if (op != nullptr && *op == 0) *op = add_op(from, site, own.running.site);
  return op != nullptr ? *op : timeline::kOtherOps;
}

// Makes a place on the lane, in the midst of work.
void cut_work() {
  own.thread->lane().enter(part_ending_at(called_site), {});
  own.thread->lane().pass();
}

void await(Thread::Lane& lane, OpIndex wait, const Release& after, bool queued) {
  const std::uint64_t age_ticks =
      lane.left_ticks() - std::min(after.place_ticks, lane.left_ticks());
  lane.await(Handover{wait, after.lane, queued, age_ticks}.post());
}

// A thread of the runtime's has been idle since it took its lane, or since a callback's MPI call.
void be_idle(Thread::Lane& lane) {
  if (own.between_waits == 0)
    own.between_waits = add_op(idle_site, idle_site, site_of("", "runtime: between waits"));
  if (!lane.in_call()) lane.enter(own.between_waits, {});
}

void note_end() {
  if (!has_lane(*own.thread)) return;
  shared[own.thread->index()].ended_ticks.store(own.thread->lane().entered_ticks(),
                                                std::memory_order_relaxed);
}

// What has ended the wait that the calling thread began at `since_ticks`.
Release waker_of(const Thread& thread, std::uint64_t since_ticks) {
  if (has_lane(thread)) {
    const Shared& told = shared[thread.index()];
    if (const std::uint64_t ticks = told.woken_ticks; ticks > since_ticks)
      return {ticks, told.waker_ticks, told.waker};
  }
  Release latest{};
  for (auto lane = static_cast<std::uint16_t>(process.segment->lanes_used); lane-- > 0;) {
    const std::uint64_t ticks = shared[lane].ended_ticks.load(std::memory_order_relaxed);
    if (ticks > latest.ticks) latest = {ticks, ticks, lane};
  }
  return latest;
}

}  // namespace

void start(const Runtime& found) {
  runtime = found;
  process.concurrent = true;
  idle_site = site_of(timeline::kBetweenTasks);
  called_site = site_of(timeline::kCalledByTask);
  scheduling = add_wait(timeline::kScheduling);
}

bool is_carrier() {
  if (own.role == Own::unasked) own.role = runtime.is_carrier() ? Own::carrier : Own::other;
  return own.role == Own::carrier;
}

Thread* own_thread() {
  if (!process.recording.load(std::memory_order_acquire)) return nullptr;
  return likely(own.thread != nullptr) ? own.thread : own.thread = Thread::for_tasks();
}

Release release(Post message) {
  if (own_thread() == nullptr || !has_lane(*own.thread)) return {};
  Thread::Lane& lane = own.thread->lane();
  if (own.running.op != 0 ? own.in_call == Call::none : lane.left_ticks() > lane.entered_ticks())
    cut_work();
  if (message.action != Action::none) lane.post(message);
  return {process.system.ticks(), lane.entered_ticks(), own.thread->index()};
}

void begin(std::string_view name, const void* function, const Release& after,
           Iteration* iteration) {
  end();
  if (own_thread() == nullptr) return;
  Thread::Lane& lane = own.thread->lane();
  if (!lane.in_call()) [[unlikely]] {
    be_idle(lane);
    lane.watch().watch(own.thread->index());
  }
  own.running = kind_of(name, function);
  own.iteration = iteration;
  own.latest_call = idle_site;
  const bool queued = std::exchange(own.works, true) && after.ticks < lane.entered_ticks();
  std::ignore = lane.returned();
  if (after.ticks != 0) await(lane, scheduling, after, queued);
  lane.leave_for(own.running.op);
}

void end() {
  if (own.running.op == 0 || own_thread() == nullptr) return;
  enter_and_count_down(*own.thread, part_ending_at(idle_site), own.iteration);
  own.running = {};
  own.iteration = nullptr;
  note_end();
}

Iteration* running_iteration() { return own.iteration; }

OpIndex add_wait(std::string_view call) { return add_op(0, site_of(call), 0); }

void end_carriers_wait(OpIndex wait, const Release& after, Post message) {
  if (own_thread() == nullptr || own.running.op != 0) return;
  Thread::Lane& lane = own.thread->lane();
  be_idle(lane);
  if (message.action == Action::none) lane.will_stand_still(3);
  std::ignore = lane.returned();
  await(lane, wait, after, false);
  if (message.action != Action::none) lane.await(message);
  lane.leave_for(own.between_waits);
  lane.enter(own.between_waits, {});
  if (message.action != Action::none) note_end();
}

Call::Call(const Caller& caller, Kind kind) : outer_(own.in_call) {
  own.in_call = std::max(kind, outer_);
  // What a callback does between two tasks is part of that wait.
  const bool idle = own.running.op == 0 && (own.works || is_carrier());
  if (kind <= outer_ || idle || own_thread() == nullptr) return;
  if (own.running.op != 0) {
    cut_work();
    return;
  }
  is_programs_ = outer_ == none;
  if (kind == collective) return;
  waits_ = kind == waits;
  Thread::Lane& lane = own.thread->lane();
  lane.enter(own.thread->op_ending_at(caller), {waits_ ? Action::progress : Action::none});
  if (!waits_) lane.pass();
}

Call::~Call() {
  own.in_call = outer_;
  if (!waits_ || own_thread() == nullptr) return;
  Thread::Lane& lane = own.thread->lane();
  if (!lane.in_call()) return;  // A callback has called MPI.
  const Release after = waker_of(*own.thread, lane.entered_ticks());
  std::ignore = lane.returned();
  if (after.ticks > lane.entered_ticks() && after.lane != own.thread->index())
    await(lane, lane.op(), after, false);
  lane.leave();
}

std::optional<std::uint16_t> Call::waiter() {
  if (own.in_call != waits || own.thread == nullptr || !has_lane(*own.thread)) return std::nullopt;
  return own.thread->index();
}

void Call::wake(std::uint16_t waiter, const Release& by) {
  shared[waiter].waker = by.lane;
  shared[waiter].waker_ticks = by.place_ticks;
  shared[waiter].woken_ticks = by.ticks;
}

}  // namespace lastin::mpi::tasks
