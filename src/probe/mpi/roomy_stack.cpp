#include "probe/mpi/roomy_stack.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <cstddef>
#include <cstdint>
#include <new>

#include "os/own_stack.h"

namespace lastin::mpi {

// Null unless the program has AddressSanitizer.
[[gnu::weak, gnu::visibility("default")]] void start_switch(
    void** kept, const void* stack, std::size_t size) asm("__sanitizer_start_switch_fiber");
[[gnu::weak, gnu::visibility("default")]] void finish_switch(
    void* kept, const void** old_stack,
    std::size_t* old_size) asm("__sanitizer_finish_switch_fiber");

namespace {

constexpr std::size_t kRoomBytes = std::size_t{256} << 10;
constexpr std::size_t kOwnStackBytes = std::size_t{1} << 20;

// It lies above its stack, since it is itself too large for a small one.
struct Excursion {
  ucontext_t there;
  ucontext_t back;
  void (*function)(void*);
  void* state;
  volatile bool over;
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
[[gnu::tls_model("initial-exec")]] thread_local Excursion* beginning = nullptr;

// A coroutine's stack is of unknown size, and is taken to be small.
bool has_room() {
  const std::span<const char> own = own_stack();
  if (own.empty()) return true;
  const std::uintptr_t left = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) -
                              reinterpret_cast<std::uintptr_t>(own.data());
  return left >= kRoomBytes && left <= own.size();
}

void make_excursion() {
  Excursion& excursion = *beginning;
  const void* callers_stack = nullptr;
  std::size_t size = 0;
  if (finish_switch != nullptr) finish_switch(nullptr, &callers_stack, &size);
  excursion.function(excursion.state);
  excursion.over = true;
  if (start_switch != nullptr) start_switch(nullptr, callers_stack, size);
}

}  // namespace

void call_with_room(void (*function)(void*), void* state) {
  constexpr std::size_t kBytes = kOwnStackBytes + sizeof(Excursion);
  void* const stack = has_room() ? MAP_FAILED
                                 : mmap(nullptr, kBytes, PROT_READ | PROT_WRITE,
                                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return function(state);
  auto* const excursion = new (static_cast<char*>(stack) + kOwnStackBytes) Excursion{};
  excursion->function = function;
  excursion->state = state;
  getcontext(&excursion->there);
  excursion->there.uc_stack = {.ss_sp = stack, .ss_size = kOwnStackBytes};
  excursion->there.uc_link = &excursion->back;
  makecontext(&excursion->there, make_excursion, 0);
  beginning = excursion;
  void* sanitizers_own = nullptr;
  if (start_switch != nullptr) start_switch(&sanitizers_own, stack, kOwnStackBytes);
  // AddressSanitizer warns of any swapcontext, even one that it was told of.
  getcontext(&excursion->back);
  if (!excursion->over) setcontext(&excursion->there);
  if (finish_switch != nullptr) finish_switch(sanitizers_own, nullptr, nullptr);
  munmap(stack, kBytes);
}

}  // namespace lastin::mpi
