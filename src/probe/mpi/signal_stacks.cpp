#include "probe/mpi/signal_stacks.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "probe/mpi/preload/loaded_object.h"
#include "probe/watch/sampler.h"

namespace lastin::mpi {
namespace {

constexpr const char* kSetter = "sigaltstack";
std::uintptr_t libcs_setter = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

int set_signal_stack(const stack_t* wanted, stack_t* before) {
  if (wanted != nullptr) watch::note_signal_stack(*wanted);
  return static_cast<int>(syscall(SYS_sigaltstack, wanted, before));
}

std::uintptr_t bind_to_own_setter(const char* name, std::uintptr_t bound) {
  const bool is_setter = bound == libcs_setter && std::strcmp(name, kSetter) == 0;
  return is_setter ? reinterpret_cast<std::uintptr_t>(set_signal_stack) : bound;
}

}  // namespace

void watch_signal_stacks() {
  const auto libc = LoadedObject::find(
      [](const LoadedObject& object) { return object.defines("gnu_get_libc_version"); });
  if (!libc) return;
  libcs_setter = libc->address_of(kSetter);
  // The first is for references that are not bound yet, and the second for those that are.
  if (libc->redefine(kSetter, reinterpret_cast<std::uintptr_t>(set_signal_stack))) {
    LoadedObject::find(
        [](const LoadedObject& object) { return !object.rebind(bind_to_own_setter); });
  }
}

}  // namespace lastin::mpi
