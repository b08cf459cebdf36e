// Exit handlers run in the reverse of their order, and a library may add one from its constructor.
// So only one that is added before all constructors comes after all the program's work.
#pragma once

namespace lastin::mpi {

// In the preloaded library, as early as can be. Later calls do nothing.
void keep_last_place_at_exit();

// For the probe: `handler` is to run in that place.
using ExitHandler = void(int status, void* argument);
extern "C" [[gnu::weak, gnu::visibility("default")]] void lastin_run_last_at_exit(
    ExitHandler* handler, void* argument);

}  // namespace lastin::mpi
