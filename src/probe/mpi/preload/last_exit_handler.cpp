#include "probe/mpi/preload/last_exit_handler.h"

#include <cstdlib>
#include <utility>

#include "probe/mpi/preload/loaded_object.h"
#include "timeline/libraries.h"

namespace lastin::mpi {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit bool has_last_place = false;
constinit ExitHandler* last_handler = nullptr;
constinit void* last_argument = nullptr;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

void keep_last_place_at_exit() {
  if (std::exchange(has_last_place, true)) return;
  // ISO C leaves that name to programs, and theirs would be found first.
  const auto libc = LoadedObject::find([](const LoadedObject& object) {
    return timeline::file_starts_with(object.path(), {"libc.", "libc-"}) &&
           object.defines("on_exit");
  });
  if (!libc) return;
  reinterpret_cast<decltype(&on_exit)>(libc->address_of("on_exit"))(
      [](int status, void* /*unused*/) {
        if (last_handler != nullptr) last_handler(status, last_argument);
      },
      nullptr);
}

void lastin_run_last_at_exit(ExitHandler* handler, void* argument) {
  last_handler = handler;
  last_argument = argument;
}

}  // namespace lastin::mpi
