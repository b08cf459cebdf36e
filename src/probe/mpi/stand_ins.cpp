#include "probe/mpi/stand_ins.h"

#include <cstdarg>
#include <utility>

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

// Open MPI adds the call's name and a null, and MPICH a null. Both come in registers.
[[gnu::noinline]] void handle_error(std::size_t index, void* handle, int* code, void* first,
                                    void* second) {
  Thread* const thread = Thread::of_caller();
  const bool refused = thread != nullptr && thread->take_back_if_refused(*code);
  handlers[index].load()(handle, code, first, second);
  if (refused) thread->note_taken_back();
}

template <std::size_t Index>
void handler_stand_in(void* handle, int* code, ...) {  // NOLINT(cert-dcl50-cpp)
  std::va_list more;
  va_start(more, code);
  void* const first = va_arg(more, void*);
  void* const second = va_arg(more, void*);
  va_end(more);
  handle_error(Index, handle, code, first, second);
}

int note_deleted(void* comm, int result) {
  const auto handle = static_cast<std::uint32_t>(bits_of(comm));
  if (handle == static_cast<std::uint32_t>(bits_of(MPI_COMM_WORLD))) worlds_delete_result = result;
  return result;
}

template <std::size_t Index>
int delete_stand_in(void* comm, void* key, void* value, void* state, void* error) {
  return note_deleted(comm, delete_functions[Index].load()(comm, key, value, state, error));
}

int delete_nothing(void* comm, void* /*key*/, void* /*value*/, void* /*state*/, void* /*error*/) {
  return note_deleted(comm, MPI_SUCCESS);
}

constexpr auto kStandIns = []<std::size_t... Index>(std::index_sequence<Index...>) {
  return std::pair(std::array<ErrorHandler*, kMostStandIns>{handler_stand_in<Index>...},
                   std::array<DeleteFunction*, kMostStandIns>{delete_stand_in<Index>...});
}
(std::make_index_sequence<kMostStandIns>());

template <class Function>
Function* enlist(Function* function, Functions<Function>& known, const auto& stand_ins) {
  for (std::size_t index = 0; index < kMostStandIns; ++index) {
    Function* held = nullptr;
    if (known[index].compare_exchange_strong(held, function) || held == function) {
      return stand_ins[index];
    }
  }
  return function;
}

}  // namespace

ErrorHandler* stand_in_for(ErrorHandler* handler) {
  return handler != nullptr ? enlist(handler, handlers, kStandIns.first) : nullptr;
}

DeleteFunction* stand_in_for(DeleteFunction* function) {
  return function != nullptr ? enlist(function, delete_functions, kStandIns.second)
                             : delete_nothing;
}

int take_worlds_delete_result() { return worlds_delete_result.exchange(MPI_SUCCESS); }

}  // namespace lastin::mpi
