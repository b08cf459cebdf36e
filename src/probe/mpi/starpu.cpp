// StarPU calls a task's prologue on the thread that makes it ready, and does so too for the empty
// task that stands before each transfer and each acquisition of data. So the adapter stands in for
// the functions that submit and wait, and puts hooks of its own before each task's.
#include "probe/mpi/starpu.h"

#include <malloc.h>
#include <sys/prctl.h>

#include <cstdio>

#include "base/link_kind.h"
#include "probe/mpi/block_pool.h"
#include "probe/mpi/models.h"
#include "probe/mpi/preload/replaced_function.h"
#include "probe/mpi/task_steps.h"
#include "probe/mpi/task_transfers.h"

namespace lastin::mpi {
namespace {

using Word = std::uintptr_t;
using tasks::Call;

struct Callback {
  void (*function)(void*);
  void* argument;
};
enum Hook : std::size_t { kReady, kBegin, kEnd, kHooks };

// The fields of a starpu_codelet that no option of its build moves.
struct Codelet {
  static constexpr std::uint32_t kNowhere = 1;
  std::uint32_t where;
  void* can_execute;
  int parallel;  // Several workers run each of its tasks, and each calls the hooks.
  int most_workers;
  void* old_function;
  std::array<void*, 2> other_old_functions;
  void* function;
};

struct UnreadyTransfer {
  tasks::Transfer transfer;
  UnreadyTransfer* next;
};

// From its submission until its last hook has been called.
struct Task {
  Word* fields;
  const Codelet* codelet;  // Null if it is empty, or its run cannot be seen.
  std::array<Callback, kHooks> programs;
  tasks::Release release;
  tasks::Iteration* iteration;
  std::optional<std::uint16_t> waiter;
  bool carries;
  UnreadyTransfer* transfers;  // Under `sends_mutex`. Sends of the same data share one task.
};

// A transfer that the calling thread is submitting.
struct Submission {
  tasks::Transfer transfer;
  bool has_task;
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
std::optional<LoadedObject> library;
std::optional<LoadedObject> mpi_library;
bool before_1_4 = false;
std::size_t codelet_field = 0;
std::array<std::size_t, kHooks> hook_fields{};
pthread_mutex_t sends_mutex = PTHREAD_MUTEX_INITIALIZER;
constinit FlatMap<Task*> unready_sends;  // By data.
constinit thread_local Submission* submission [[gnu::tls_model("initial-exec")]] = nullptr;
constinit thread_local BlockPool<Task> task_pool [[gnu::tls_model("initial-exec")]];
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// A function's name, as the timeline has it and as the library does.
template <std::size_t Size>
struct Name {
  constexpr Name(const char (&name)[Size]) {  // NOLINT(*-c-arrays,*-explicit-*)
    std::copy_n(name, Size, std::ranges::copy(kRuntimePrefix, text.data()).out);
  }
  [[nodiscard]] constexpr const char* symbol() const { return text.data() + kRuntimePrefix.size(); }
  std::array<char, kRuntimePrefix.size() + Size> text{};
};

template <Name Function, class Result>
Result starpu(auto... args) {
  static const Word kAddress = library->address_of(Function.symbol());
  return reinterpret_cast<Result (*)(decltype(args)...)>(kAddress)(args...);
}

std::uint64_t bytes_of(Word data) { return starpu<"starpu_data_get_size", Word>(data); }

// Options of StarPU's build move a task's fields, so it is asked to fill them with known values.
bool find_fields() {
  static constinit std::array<Word, 1'024> codelet{};
  constexpr int kNextKey = 1 << 17;  // That of a hook's argument.
  constexpr std::array kKeys{14 * kNextKey, 16 * kNextKey, 45 * kNextKey};
  const auto mark = [](std::size_t hook, Word part) { return Word{0x1a57'0000} + 2 * hook + part; };
  const auto build =
      reinterpret_cast<Word* (*)(void*, ...)>(library->address_of("starpu_task_build"));
  Word* const task = build(codelet.data(), kKeys[kReady], mark(kReady, 0), kKeys[kReady] + kNextKey,
                           mark(kReady, 1), kKeys[kBegin], mark(kBegin, 0),
                           kKeys[kBegin] + kNextKey, mark(kBegin, 1), before_1_4 ? 0 : kKeys[kEnd],
                           mark(kEnd, 0), kKeys[kEnd] + kNextKey, mark(kEnd, 1), 0);
  const std::span fields(task, task != nullptr ? malloc_usable_size(task) / sizeof(Word) : 0);
  const auto find = [&](std::initializer_list<Word> values) {
    const auto found = std::search(fields.begin(), fields.end(), values.begin(), values.end());
    return static_cast<std::size_t>(found - fields.begin());
  };
  codelet_field = find({reinterpret_cast<Word>(codelet.data())});
  for (std::size_t hook = 0; hook < (before_1_4 ? kEnd : kHooks); ++hook)
    hook_fields[hook] = find({mark(hook, 0), mark(hook, 1)});
  if (std::max(codelet_field, std::ranges::max(hook_fields)) < fields.size()) return true;
  std::fprintf(stderr, "lastin: tasks are not recorded: this build of StarPU is unknown\n");
  return false;
}

Callback& hook_of(const Task& task, Hook hook) {
  return *reinterpret_cast<Callback*>(task.fields + hook_fields[hook]);
}
Hook last_hook(const Task& task) {
  return task.codelet == nullptr ? kReady : before_1_4 ? kBegin : kEnd;
}

// The task has the program's hook again before that runs, since it may submit the task anew.
void pass_on(Task* task, Hook hook) {
  const Callback programs = hook_of(*task, hook) = task->programs[hook];
  if (hook == last_hook(*task)) BlockPool<Task>::end(task);
  if (programs.function != nullptr) programs.function(programs.argument);
}

void post_transfers(Task& task) {
  const Lock lock(sends_mutex);
  Task** const unready = unready_sends.find(task.transfers->transfer.data);
  if (unready != nullptr && *unready == &task) *unready = nullptr;
  while (task.transfers != nullptr) {
    tasks::transfer_is_ready(task.transfers->transfer);
    std::free(std::exchange(task.transfers, task.transfers->next));
  }
}

// Under `sends_mutex`.
void add_transfer(Task& task, const tasks::Transfer& transfer) {
  UnreadyTransfer* const added = Buffer<UnreadyTransfer>(0).release();
  if (added != nullptr) *added = {transfer, std::exchange(task.transfers, added)};
}

// With no task, it has joined an earlier send of the same data, or else had nothing to wait for.
void end_submission() {
  const Submission* const ended = std::exchange(submission, nullptr);
  if (ended == nullptr || ended->has_task) return;
  const tasks::Transfer& transfer = ended->transfer;
  const Lock lock(sends_mutex);
  Task* const* const shared = unready_sends.find(transfer.data);
  if (transfer.message.action == Action::send && shared != nullptr && *shared != nullptr)
    return add_transfer(**shared, transfer);
  tasks::transfer_is_ready(transfer);
}

void on_ready(void* argument) {
  auto* const task = static_cast<Task*>(argument);
  task->release = tasks::release();
  if (task->waiter) Call::wake(*task->waiter, task->release);
  if (task->carries) post_transfers(*task);
  pass_on(task, kReady);
}

void on_begin(void* argument) {
  auto* const task = static_cast<Task*>(argument);
  const char* const name = starpu<"starpu_task_get_name", const char*>(task->fields);
  tasks::begin(name != nullptr ? name : "", task->codelet->function, task->release,
               task->iteration);
  pass_on(task, kBegin);
}

void on_end(void* argument) {
  pass_on(static_cast<Task*>(argument), kEnd);
  tasks::end();
}

Task* watch_task(Word* fields) {
  if (!process.recording) return nullptr;
  static const bool kKnown = find_fields();
  if (!kKnown) return nullptr;
  const auto* codelet = reinterpret_cast<const Codelet*>(fields[codelet_field]);
  const auto where = static_cast<std::uint32_t>(fields[codelet_field + 1]);
  if (codelet != nullptr &&
      (codelet->where == Codelet::kNowhere || where == Codelet::kNowhere || codelet->parallel != 0))
    codelet = nullptr;
  if (codelet == nullptr && submission == nullptr && !Call::waiter()) return nullptr;
  Task* const task = task_pool.make();
  if (task == nullptr) return nullptr;
  *task = {.fields = fields, .codelet = codelet};
  if (codelet != nullptr) {
    task->iteration = tasks::join_iteration();
  } else if (submission == nullptr) {
    task->waiter = Call::waiter();
  } else {
    const Lock lock(sends_mutex);
    add_transfer(*task, submission->transfer);
    submission->has_task = task->carries = task->transfers != nullptr;
    const bool sends = task->carries && submission->transfer.message.action == Action::send;
    if (Task** const unready = unready_sends.insert(submission->transfer.data))
      *unready = sends ? task : nullptr;
  }
  constexpr std::array kOwnHooks{on_ready, on_begin, on_end};
  for (std::size_t hook = 0; hook <= last_hook(*task); ++hook)
    task->programs[hook] = std::exchange(hook_of(*task, Hook{hook}), {kOwnHooks[hook], task});
  return task;
}

// StarPU has refused it, as when no worker can run it.
void forget(Task* task) {
  for (std::size_t hook = 0; hook <= last_hook(*task); ++hook)
    hook_of(*task, Hook{hook}) = task->programs[hook];
  tasks::leave_iteration(task->iteration);
  BlockPool<Task>::end(task);
}

// All these functions take up to eight integers and pointers.
using Args = const std::array<Word, 8>&;
template <Name Function, class Model>
struct StandIn {
  static constexpr const char* kName = Function.symbol();
  static Word call(Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h) {
    const auto real = [&] { return ReplacedFunction<StandIn>::original()(a, b, c, d, e, f, g, h); };
    const Word result =
        Model::run(Caller{Function.text.data(), CALLER_STACK}, real, {a, b, c, d, e, f, g, h});
    asm volatile("");  // The frame must stay.
    return result;
  }
};

template <class Handle = MPI_Comm>
Handle communicator(Word word) {
  if constexpr (std::is_pointer_v<Handle>) {
    return reinterpret_cast<Handle>(word);
  } else {
    return static_cast<Handle>(word);
  }
}

template <Call::Kind Kind>
struct Plain {
  static Word run(const Caller& caller, auto real, Args /*args*/) {
    const Call call(caller, Kind);
    return real();
  }
};

struct Submit {
  static Word run(const Caller& caller, auto real, Args args) {
    const Call call(caller, Call::submits);
    Task* const task = watch_task(reinterpret_cast<Word*>(args[0]));
    const bool may_be_refused = task != nullptr && task->codelet != nullptr;
    // What it makes ready may submit tasks of its own.
    Submission* const outer = std::exchange(submission, nullptr);
    const Word result = real();
    submission = outer;
    if (may_be_refused && static_cast<int>(result) == -ENODEV) forget(task);
    return result;
  }
};

// The tag follows the peer.
template <Action What, std::size_t Peer, std::size_t Comm>
struct Carry {
  static Word run(const Caller& caller, auto real, Args args) {
    const bool is_inner = submission != nullptr && submission->transfer.data == args[0] &&
                          submission->transfer.message.action == What;
    if (is_inner || !process.recording) return real();
    const Call call(caller, Call::submits);
    Submission own{{args[0], tasks::next_message(What, communicator(args[Comm]),
                                                 static_cast<int>(args[Peer]), args[Peer + 1])}};
    if (own.transfer.message.action == Action::none) return real();
    Submission* const outer = std::exchange(submission, &own);
    const Word result = real();
    end_submission();
    submission = outer;
    return result;
  }
};

// A blocking receive has submitted its transfer once it calls this.
struct WaitForTransfer {
  static Word run(const Caller& caller, auto real, Args args) {
    end_submission();
    return Plain<Call::waits>::run(caller, real, args);
  }
};

struct ReleaseData {
  static Word run(const Caller& caller, auto real, Args args) {
    if (!mpi_library->holds(caller.stack[-1])) return Plain<Call::submits>::run(caller, real, args);
    tasks::transfers_ended(args[0], bytes_of);
    return real();
  }
};

struct Acquire {
  static Word run(const Caller& caller, auto real, Args args) {
    const Word result = Plain<Call::waits>::run(caller, real, args);
    tasks::acquired({"runtime: acquired value", caller.stack}, args[0]);
    return result;
  }
};

struct ShareValue {
  static Word run(const Caller& caller, auto real, Args args) {
    const Call call(caller, Call::submits);
    if (call.is_programs())
      tasks::share_value(caller, args[1], bytes_of(args[1]), communicator(args[0]));
    return real();
  }
};

// StarPU-MPI's own thread calls MPI_Barrier, and until 1.4 only once all tasks have ended.
struct Barrier {
  static Word run(const Caller& caller, auto real, Args args) {
    if (before_1_4) {
      const Call call({"runtime: starpu_task_wait_for_all", caller.stack}, Call::waits);
      if (call.is_programs()) starpu<"starpu_task_wait_for_all", int>();
    }
    const Call call(caller, Call::collective);
    Thread* const thread = call.is_programs() ? tasks::own_thread() : nullptr;
    if (thread == nullptr) return real();
    Word result = 0;
    Blocking<Synchronising<0>>::run(
        *thread, caller, [&](MPI_Comm /*comm*/) { return result = real(), MPI_SUCCESS; },
        communicator(args[0]));
    return result;
  }
};

template <void (*Tell)(const Caller&)>
struct After {
  static Word run(const Caller& caller, auto real, Args /*args*/) { return Tell(caller), real(); }
};

// Until 1.4, no hook comes between a task's function and the release of its successors.
void end_job(const Caller& /*caller*/) { tasks::end(); }

template <class Model, Name... Functions>
void replace() {
  (ReplacedFunction<StandIn<Functions, Model>>::replace({"libstarpu"}), ...);
}

bool is_mpi_thread() {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  return std::string_view(name.data()) == "MPI";
}

std::optional<LoadedObject> library_with(const char* function) {
  return LoadedObject::find([&](const LoadedObject& object) {
    return timeline::file_starts_with(object.path(), {"libstarpu"}) && object.defines(function);
  });
}

}  // namespace

StarPu find_starpu() {
  mpi_library = library_with("starpu_mpi_init");
  if (!mpi_library) return StarPu::absent;
  library = library_with("starpu_get_version");
  int major = 0;
  int minor = 0;
  int release = 0;
  if (library) starpu<"starpu_get_version", void>(&major, &minor, &release);
  before_1_4 = minor == 3;
  if (major == 1 && (minor == 3 || minor == 4)) return StarPu::known;
  library.reset();
  return StarPu::unknown;
}

void watch_starpu() {
  if (!library) return;
  tasks::start({"/libstarpu", is_mpi_thread});
  replace<Submit, "starpu_task_submit">();
  replace<ReleaseData, "starpu_data_release_on_node">();
  replace<Acquire, "starpu_data_acquire_on_node">();
  replace<ShareValue, "starpu_mpi_get_data_on_all_nodes_detached">();
  replace<Barrier, "starpu_mpi_barrier">();
  replace<After<tasks::open_iteration>, "starpu_iteration_push">();
  replace<After<tasks::close_iteration>, "starpu_iteration_pop">();
  replace<After<tasks::end_steps>, "starpu_mpi_shutdown">();
  replace<Plain<Call::submits>, "starpu_tag_notify_from_apps">();
  replace<Plain<Call::waits>, "starpu_task_wait_for_all", "starpu_task_wait",
          "starpu_tag_wait_array", "starpu_task_wait_for_n_submitted", "starpu_data_unregister">();
  replace<WaitForTransfer, "starpu_mpi_wait">();
  replace<Carry<Action::send, 2, 5>, "starpu_mpi_isend_prio", "starpu_mpi_issend_prio">();
  replace<Carry<Action::send, 1, 4>, "starpu_mpi_isend_detached_prio",
          "starpu_mpi_issend_detached_prio">();
  replace<Carry<Action::receive, 2, 4>, "starpu_mpi_irecv">();
  replace<Carry<Action::receive, 1, 3>, "starpu_mpi_irecv_detached",
          "starpu_mpi_irecv_detached_sequential_consistency">();
  if (before_1_4) return replace<After<end_job>, "_starpu_driver_end_job">();
  replace<Carry<Action::receive, 1, 4>, "starpu_mpi_irecv_detached_prio", "starpu_mpi_recv_prio">();
  replace<Carry<Action::receive, 1, 3>, "starpu_mpi_recv">();
  replace<Plain<Call::waits>, "starpu_mpi_wait_for_all">();
}

}  // namespace lastin::mpi
