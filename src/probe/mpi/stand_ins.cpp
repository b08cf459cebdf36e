#include "probe/mpi/stand_ins.h"

#include <cstdarg>
#include <cstdio>
#include <utility>

#include "probe/mpi/preload/replaced_function.h"
#include "probe/mpi/thread.h"

namespace lastin::mpi {
namespace {

constexpr std::size_t kMostStandIns = 256;

template <class Function>
using Functions = std::array<std::atomic<Function*>, kMostStandIns>;

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit Functions<ErrorHandler> handlers{};
constinit Functions<DeleteFunction> delete_functions{};
constinit std::atomic<int> worlds_delete_result = MPI_SUCCESS;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

void run_handler(int code, auto handler) {
  Thread* const thread = Thread::of_caller();
  if (thread == nullptr) return handler();
  const bool refused = thread->take_back_if_refused(code);
  const bool outer = thread->set_handles_error(true);
  handler();
  thread->set_handles_error(outer);
  if (refused) thread->note_taken_back();
}

// Open MPI adds the call's name and a null, and MPICH a null. Both come in registers.
[[gnu::noinline]] void handle_error(std::size_t index, void* handle, int* code, void* first,
                                    void* second) {
  run_handler(*code, [&] { handlers[index].load()(handle, code, first, second); });
}

struct InvokeHandler {
  static constexpr const char* kName = "ompi_errhandler_invoke";
  static int call(void* handler, void* object, int kind, int code, const char* message) {
    int result = 0;
    run_handler(code, [&] {
      result = ReplacedFunction<InvokeHandler>::original()(handler, object, kind, code, message);
    });
    return result;
  }
};

template <std::size_t Index>
void handler_stand_in(void* handle, int* code, ...) {  // NOLINT(cert-dcl50-cpp)
  std::va_list more;
  va_start(more, code);
  void* const first = va_arg(more, void*);
  void* const second = va_arg(more, void*);
  va_end(more);
  handle_error(Index, handle, code, first, second);
}

// MPICH's bindings for Fortran and C++ pass what lies in their own frame, just above the caller's.
bool is_reference(const void* argument) {
  constexpr std::uintptr_t kFramesBytes = 4'096;
  return reinterpret_cast<std::uintptr_t>(argument) -
             reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) <
         kFramesBytes;
}

[[gnu::noinline]] int note_deleted(void* comm, void* key, void* error, int returned) {
  struct CxxComm {
    void* virtual_functions;
    std::uint32_t handle;
  };
  auto handle = static_cast<std::uint32_t>(bits_of(comm));
  int result = returned;
  if (is_reference(comm) && is_reference(key)) {
    handle = *static_cast<const std::uint32_t*>(comm);
    result = *static_cast<const int*>(error);
  } else if (is_reference(comm)) {
    handle = static_cast<const CxxComm*>(comm)->handle;
  }
  if (handle == static_cast<std::uint32_t>(bits_of(MPI_COMM_WORLD))) worlds_delete_result = result;
  return returned;
}

template <std::size_t Index>
int delete_stand_in(void* comm, void* key, void* value, void* state, void* error) {
  return note_deleted(comm, key, error,
                      delete_functions[Index].load()(comm, key, value, state, error));
}

int delete_nothing(void* comm, void* key, void* /*value*/, void* /*state*/, void* error) {
  return note_deleted(comm, key, error, MPI_SUCCESS);
}

constexpr auto kStandIns = []<std::size_t... Index>(std::index_sequence<Index...>) {
  return std::pair(std::array<ErrorHandler*, kMostStandIns>{handler_stand_in<Index>...},
                   std::array<DeleteFunction*, kMostStandIns>{delete_stand_in<Index>...});
}
(std::make_index_sequence<kMostStandIns>());

// Null if none is left.
template <class Function>
Function* enlist(Function* function, Functions<Function>& known, const auto& stand_ins) {
  for (std::size_t index = 0; index < kMostStandIns; ++index) {
    Function* held = nullptr;
    if (known[index].compare_exchange_strong(held, function) || held == function) {
      return stand_ins[index];
    }
  }
  return nullptr;
}

}  // namespace

ErrorHandler* stand_in_for(ErrorHandler* handler) {
  if (handler == nullptr) return nullptr;
  if (ErrorHandler* const stand_in = enlist(handler, handlers, kStandIns.first)) return stand_in;
  // One collective that it refused would put all later generations off by one.
  if (process.recording) process.give_up();
  return handler;
}

void watch_open_mpis_handlers() { ReplacedFunction<InvokeHandler>::replace({"lib"}); }

DeleteFunction* stand_in_for(DeleteFunction* function) {
  if (function == nullptr) return delete_nothing;
  if (DeleteFunction* const stand_in = enlist(function, delete_functions, kStandIns.second))
    return stand_in;
  if (static std::atomic<bool> said = false; process.recording && !said.exchange(true)) {
    const Uncancelled meanwhile;
    std::fprintf(stderr,
                 "lastin: over %zu different delete callbacks: if a further one fails on "
                 "MPI_COMM_WORLD, MPI_Finalize will not\n",
                 kMostStandIns);
  }
  return function;
}

bool has_delete_callbacks() { return delete_functions.front() != nullptr; }

int take_worlds_delete_result() { return worlds_delete_result.exchange(MPI_SUCCESS); }

}  // namespace lastin::mpi
