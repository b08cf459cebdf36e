// For a thread that shares a core with a rank. It needs no C++ runtime.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace lastin::timeline {

// Of the agent and the collectors.
inline constexpr std::uint64_t kHelperSliceNs = 500'000;

// The kernel lets a thread that asks for short slices in at once, and out again as soon.
inline void ask_for_short_slices(std::uint64_t slice_ns) {
  // The kernel's header for this clashes with the C library's.
  struct {
    std::uint32_t size = sizeof *this;
    std::uint32_t policy = 0;
    std::uint64_t flags = 0;
    std::int32_t nice = 0;
    std::uint32_t priority = 0;
    std::uint64_t slice_ns = 0;
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.slice_ns = slice_ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace lastin::timeline
