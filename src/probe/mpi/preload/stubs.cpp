#include "probe/mpi/preload/stubs.h"

#include <string_view>
#include <utility>

#include "lastin/regions.h"

namespace lastin::mpi {
namespace {

using Word = std::uintptr_t;

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
Slots targets{};
void (*start_hook)() = nullptr;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

template <class Result, class... Args>
Result jump(std::size_t slot, Args... args) {
  return reinterpret_cast<Result (*)(Args...)>(targets[slot])(args...);
}

constexpr bool starts_mpi(std::string_view call) {
  return call == "MPI_Init" || call == "MPI_Init_thread" || call.starts_with("MPI_Session_");
}

// MPI's arguments are integers and pointers, 13 at most. Passing on as many, where they lie,
// compiles to one jump and needs none of a library's types.
template <std::size_t Call>
int stub(Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j, Word k,
         Word l, Word m) {
  if constexpr (starts_mpi(kCallNames[Call])) {
    if (start_hook != nullptr) start_hook();
    return jump<int>(Call, a, b, c, d, e, f);
  } else {
    return jump<int>(Call, a, b, c, d, e, f, g, h, i, j, k, l, m);
  }
}

constexpr auto kStubs = []<std::size_t... Call>(std::index_sequence<Call...>) {
  return std::array<decltype(&stub<0>), sizeof...(Call)>{stub<Call>...};
}
(std::make_index_sequence<kCallNames.size()>());

void region_call(Slot slot, auto... args) {
  if (targets[slot] != nullptr) jump<void>(slot, args...);
}

}  // namespace

std::uintptr_t stub_address(std::size_t slot) {
  return reinterpret_cast<std::uintptr_t>(kStubs[slot]);
}

void aim_stubs(const Slots& slots, void (*on_start)()) {
  targets = slots;
  start_hook = on_start;
}

// These take the place of liblastin-regions' empty ones.
#pragma GCC visibility push(default)
extern "C" {
void lastin_region_begin(const char* name) { region_call(kRegionBegin, name); }
void lastin_region_end() { region_call(kRegionEnd); }
void lastin_region_begin_(const char* name, std::size_t length) {
  region_call(kFortranRegionBegin, name, length);
}
void lastin_region_end_() { region_call(kRegionEnd); }
void lastin_step(long n) { region_call(kStep, n); }
void lastin_step_(const int* n) { region_call(kStep, long{*n}); }
}
#pragma GCC visibility pop

}  // namespace lastin::mpi
