// The library that is preloaded into launchers, shells and ranks alike. It needs only libc and
// exports no MPI name, so every lookup finds what it would have found without it. When an MPI
// library is loaded, whatever leads to that library's own functions is led to stubs.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "probe/mpi/preload/abi.h"
#include "probe/mpi/preload/last_exit_handler.h"
#include "probe/mpi/preload/loaded_object.h"
#include "probe/mpi/preload/signal_stacks.h"
#include "probe/mpi/preload/slots.h"
#include "probe/mpi/preload/stubs.h"

namespace lastin::mpi {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
std::optional<LoadedObject> library;
Slots library_calls{};
int redirect_error = 0;
bool started = false;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// Open MPI 4 has the persistent collectives as extensions, under MPIX_, and all libraries fault
// tolerance.
bool may_be_extension(std::string_view call) {
  return call.ends_with("_init") || call.ends_with("agree") || call.ends_with("_shrink");
}

// The slot of the call with this name or profiling name.
std::optional<std::size_t> slot_named(const char* name) {
  if (name[0] == 'P') ++name;
  if (std::strncmp(name, "MPI", 3) != 0) return std::nullopt;
  const char* const rest = name + (name[3] == 'X' && may_be_extension(name) ? 4 : 3);
  const auto found = std::ranges::find_if(
      kCallNames, [&](const char* call) { return std::strcmp(call + 3, rest) == 0; });
  return found != kCallNames.end() ? std::optional(found - kCallNames.begin()) : std::nullopt;
}

std::uintptr_t library_call(std::size_t slot) {
  return reinterpret_cast<std::uintptr_t>(library_calls[slot]);
}

bool is_mpi_layer(std::uintptr_t code) {
  const std::optional<LoadedObject> object = LoadedObject::holding(code);
  if (!object || object->is_executable()) return false;
  const auto defined = [&](const char* name) { return object->defines(name); };
  return std::ranges::any_of(kCallNames, defined) || defined("mpi_init_") ||
         defined("mpi_init_f08_");
}

std::uintptr_t bind_for_probe(const char* name, std::uintptr_t bound) {
  if (const auto slot = slot_named(name)) return library_call(*slot);
  // The loader's choice of a variable stands, since an executable may hold the copy that counts.
  const bool function = std::strncmp(name, "PMPI_", 5) == 0;
  return function || bound == 0 ? library->address_of(name) : bound;
}

// Probes lie beside this library. Null, after saying why, if there is none to use.
Wrap* load_probe() {
  const auto refuse = [](const char* why) {
    std::fprintf(stderr, "lastin: this rank is not profiled: %s\n", why);
    return nullptr;
  };
  if (redirect_error != 0) return refuse(std::strerror(redirect_error));
  const char* abi = abi_of([](const char* name) { return library->address_of(name); });
  if (abi == nullptr) {
    if (is_first_rank()) {
      std::fprintf(stderr,
                   "lastin: this run is not profiled: %s has the ABI of neither Open MPI, MPICH "
                   "nor the MPI standard\n",
                   library->path());
    }
    return nullptr;
  }
  const std::string_view own = LoadedObject::holding(stub_address(0))->path();
  std::array<char, PATH_MAX> file{};
  std::snprintf(file.data(), file.size(), "%.*sliblastin-for-%s.so",
                static_cast<int>(own.rfind('/') + 1), own.data(), abi);
  if (access(file.data(), F_OK) != 0) {
    if (is_first_rank()) {
      std::fprintf(stderr,
                   "lastin: this run is not profiled: %s has the %s ABI, for which lastin was not "
                   "built; rebuild lastin with that library in PKG_CONFIG_PATH\n",
                   library->path(), abi);
    }
    return nullptr;
  }
  void* probe = dlopen(file.data(), RTLD_NOW);
  void* wrap = probe != nullptr ? dlsym(probe, kWrapSymbol) : nullptr;
  if (wrap == nullptr) return refuse(dlerror());
  if (!LoadedObject::holding(reinterpret_cast<std::uintptr_t>(wrap))->rebind(bind_for_probe)) {
    return refuse(std::strerror(errno));
  }
  return reinterpret_cast<Wrap*>(wrap);
}

void start() {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] {
    started = true;
    Slots slots = library_calls;
    // A copy from an earlier release puts itself in front of this one, and loads its own probe.
    const bool foremost = library->address_of("PMPI_Init") == stub_address(kInit);
    if (Wrap* wrap = foremost ? load_probe() : nullptr) wrap(slots, is_mpi_layer);
    aim_stubs(slots);
  });
}

// Only a reference that reached the library itself is changed. One that reached a tool stays.
std::uintptr_t bind_to_stub(const char* name, std::uintptr_t bound) {
  const std::optional<std::size_t> slot = slot_named(name);
  if (!slot || library_calls[*slot] == nullptr) return bound;
  return bound == library_call(*slot) || bound == library->address_of(name) ? stub_address(*slot)
                                                                            : bound;
}

// As the library has it.
std::array<char, 64> profiling_name(const char* call) {
  std::array<char, 64> name{'P'};
  std::strncpy(&name[1], call, name.size() - 2);
  if (library->defines(name.data()) || !may_be_extension(call)) return name;
  name = {'P', 'M', 'P', 'I', 'X'};
  std::strncpy(&name[5], call + 3, name.size() - 6);
  return name;
}

// First the references that are bound already, and then the symbols, for those that are not: lazy
// calls, libraries opened later, and dlsym through any handle.
bool redirect() {
  for (std::size_t slot = 0; slot < kCallNames.size(); ++slot) {
    library_calls[slot] =
        reinterpret_cast<void*>(library->address_of(profiling_name(kCallNames[slot]).data()));
  }
  aim_stubs(library_calls, start);
  if (LoadedObject::find([](const LoadedObject& object) { return !object.rebind(bind_to_stub); })) {
    return false;
  }
  for (std::size_t slot = 0; slot < kCallNames.size(); ++slot) {
    if (library_calls[slot] == nullptr) continue;
    const auto name = profiling_name(kCallNames[slot]);
    if (!library->redefine(&name[0], stub_address(slot)) ||
        !library->redefine(&name[1], stub_address(slot))) {
      return false;
    }
  }
  return true;
}

// Tools such as Darshan define PMPI_Init too, and serial stand-ins for MPI no profiling name.
bool is_mpi_library(const LoadedObject& object) {
  return object.defines("PMPI_Get_library_version") && object.defines("PMPI_Init") &&
         !object.is_executable();
}

// A program may open a library only to look at it, and close it again. So until MPI is started, the
// library is whichever was loaded first of those that are there.
[[gnu::constructor]] void look_for_library() {
  keep_last_place_at_exit();
  if (started || redirect_error != 0) return;
  const std::optional<LoadedObject> found = LoadedObject::find(is_mpi_library);
  // Its calls lead elsewhere already: here, or to another install's copy, which then does the work.
  if (!found || !found->holds(found->address_of("PMPI_Init"))) return;
  library = found;
  note_signal_stacks();
  if (!redirect()) redirect_error = errno;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {
// Each shared library's start-up code calls this if it exists, after the library and all that came
// with it are relocated, and before their constructors. A program built for gprof has its own, and
// then only the constructor above looks.
void __gmon_start__() { look_for_library(); }

// AddressSanitizer stops a program unless its runtime is the first library, for fear that an
// earlier one replaces malloc or the like.
const char* __asan_default_options() { return "verify_asan_link_order=0"; }
}
#pragma GCC visibility pop

}  // namespace lastin::mpi
