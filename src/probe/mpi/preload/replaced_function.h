// Leads the program's calls of a library's function to another, without exporting its name.
#pragma once

#include <cstring>

#include "probe/mpi/preload/loaded_object.h"
#include "timeline/libraries.h"

namespace lastin::mpi {

// `StandIn` has the function's `kName`, and its replacement, `call`. If it has `kSparesOwnCalls`,
// the library that holds it, which must be bound already, goes on calling the original.
template <class StandIn>
class ReplacedFunction {
 public:
  // Once. It covers libraries that are opened later too. `files` are how the names of those that
  // may define it begin. If none does, nothing changes.
  static void replace(std::initializer_list<std::string_view> files = {"libc.", "libc-",
                                                                       "libpthread"}) {
    const auto library = LoadedObject::find([&](const LoadedObject& object) {
      return timeline::file_starts_with(object.path(), files) && object.defines(StandIn::kName);
    });
    if (!library) return;
    address_ = library->address_of(StandIn::kName);
    // The first is for references that are not bound yet, and the second for those that are.
    const auto stand_in = reinterpret_cast<std::uintptr_t>(StandIn::call);
    if (!library->redefine(StandIn::kName, stand_in)) return;
    constexpr bool kSpares = requires { StandIn::kSparesOwnCalls; };
    LoadedObject::find([&](const LoadedObject& object) {
      return !(kSpares && object.holds(stand_in)) && !object.rebind(choose);
    });
  }
  static auto original() { return reinterpret_cast<decltype(&StandIn::call)>(address_); }

 private:
  static std::uintptr_t choose(const char* name, std::uintptr_t bound) {
    const bool is_it = bound == address_ && std::strcmp(name, StandIn::kName) == 0;
    return is_it ? reinterpret_cast<std::uintptr_t>(StandIn::call) : bound;
  }

  // NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
  static inline std::uintptr_t address_ = 0;
};

}  // namespace lastin::mpi
