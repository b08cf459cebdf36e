#include "probe/mpi/preload/signal_stacks.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "probe/mpi/preload/replaced_function.h"

namespace lastin::mpi {
namespace {

struct EarlyStack {
  std::atomic<pid_t> thread = 0;
  std::atomic<std::size_t> bytes = 0;
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit std::array<EarlyStack, 1'024> early_stacks{};  // The latest.
constinit std::atomic<std::size_t> stacks_set = 0;
constinit std::atomic<SignalStackListener*> stack_listener = nullptr;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

struct SetSignalStack {
  static constexpr const char* kName = "sigaltstack";
  static int call(const stack_t* wanted, stack_t* before) {
    if (wanted != nullptr && (wanted->ss_flags & SS_DISABLE) == 0) {
      const auto thread = static_cast<pid_t>(syscall(SYS_gettid));
      EarlyStack& noted = early_stacks[stacks_set++ % early_stacks.size()];
      noted.bytes = wanted->ss_size;
      noted.thread = thread;
      if (SignalStackListener* const listener = stack_listener) listener(thread, wanted->ss_size);
    }
    return static_cast<int>(syscall(SYS_sigaltstack, wanted, before));
  }
};

}  // namespace

void note_signal_stacks() {
  if (ReplacedFunction<SetSignalStack>::original() == nullptr)
    ReplacedFunction<SetSignalStack>::replace();
}

void lastin_watch_signal_stacks(SignalStackListener* listener) {
  stack_listener = listener;
  for (const EarlyStack& stack : early_stacks) {
    if (const pid_t thread = stack.thread) listener(thread, stack.bytes);
  }
}

}  // namespace lastin::mpi
