// The probe has a copy of the compiler's unwinder, whose search for a frame's rules the linker
// leads through these two. They keep it from faulting at the top of a coroutine's stack, and from
// waiting for the loader's lock.
#include <utility>

#include "probe/mpi/preload/loaded_object.h"

// A function that has no caller.
#ifdef __aarch64__
#define RETURN_ADDRESS "30"
#else
#define RETURN_ADDRESS "16"
#endif
asm(".pushsection .text\n.balign 4\n.globl lastin_last_frame\n.hidden lastin_last_frame\n"
    "lastin_last_frame:\n.cfi_startproc\n.cfi_undefined " RETURN_ADDRESS
    "\nnop\n.cfi_endproc\n.popsection");

namespace lastin::mpi {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
[[gnu::tls_model("initial-exec")]] thread_local void* sought_code = nullptr;

}  // namespace

struct UnwindBases {
  void* text;
  void* data;
  void* function;
};

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

[[gnu::visibility("hidden")]] void lastin_last_frame();
const void* __real__Unwind_Find_FDE(void* code, UnwindBases* bases);
int __real_dl_iterate_phdr(LoadedObject::Visit* visit, void* state);

// Without rules the unwinder would read the code, to see whether it returns from a signal. But
// coroutine libraries end a stack with an address at which there is none.
const void* __wrap__Unwind_Find_FDE(void* code, UnwindBases* bases) {
  const auto find = [&](void* sought) {
    sought_code = sought;
    const void* const rules = __real__Unwind_Find_FDE(sought, bases);
    sought_code = nullptr;
    return rules;
  };
  if (const void* const rules = find(code)) return rules;
  const void* const last = find(reinterpret_cast<void*>(lastin_last_frame));
  bases->function = nullptr;  // So that its rules hold at any address.
  return last;
}

// An unwinder that was built for glibc before 2.35 goes through all objects.
int __wrap_dl_iterate_phdr(LoadedObject::Visit* visit, void* state) {
  void* const code = std::exchange(sought_code, nullptr);
  if (code == nullptr) return __real_dl_iterate_phdr(visit, state);
  return LoadedObject::visit_holder(reinterpret_cast<std::uintptr_t>(code), visit, state);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace lastin::mpi
