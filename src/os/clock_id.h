// Tells whether two processes read the very same raw clock, so that their times can be compared.
#pragma once

#include <cstdint>

namespace lastin {

// Processes of one host with the same id read one clock. `own` is the same as no other, nor itself.
enum class ClockId : std::uint64_t { own = 0 };

// From the kernel's boot and this process's time namespace, or `own` if /proc does not tell.
ClockId machine_clock_id();

}  // namespace lastin
