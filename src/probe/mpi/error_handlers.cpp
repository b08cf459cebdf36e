#include "probe/mpi/error_handlers.h"

#include <cstdarg>
#include <utility>

#include "probe/mpi/thread.h"

namespace lastin::mpi {
namespace {

constexpr std::size_t kMostHandlers = 256;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
constinit std::array<std::atomic<ErrorHandler*>, kMostHandlers> handlers{};

// Open MPI adds the call's name and a null, and MPICH a null. Both come in registers.
[[gnu::noinline]] void handle_error(std::size_t index, void* handle, int* code, void* first,
                                    void* second) {
  Thread* const thread = Thread::of_caller();
  const bool refused = thread != nullptr && thread->take_back_if_refused(*code);
  handlers[index].load()(handle, code, first, second);
  if (refused) thread->note_taken_back();
}

template <std::size_t Index>
void stand_in(void* handle, int* code, ...) {  // NOLINT(cert-dcl50-cpp)
  std::va_list more;
  va_start(more, code);
  void* const first = va_arg(more, void*);
  void* const second = va_arg(more, void*);
  va_end(more);
  handle_error(Index, handle, code, first, second);
}

constexpr auto kStandIns = []<std::size_t... Index>(std::index_sequence<Index...>) {
  return std::array<ErrorHandler*, kMostHandlers>{stand_in<Index>...};
}
(std::make_index_sequence<kMostHandlers>());

}  // namespace

ErrorHandler* stand_in_for(ErrorHandler* handler) {
  for (std::size_t index = 0; handler != nullptr && index < kMostHandlers; ++index) {
    ErrorHandler* held = nullptr;
    if (handlers[index].compare_exchange_strong(held, handler) || held == handler) {
      return kStandIns[index];
    }
  }
  return handler;
}

}  // namespace lastin::mpi
