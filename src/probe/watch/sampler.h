// Samples this process's threads so that the program cannot tell.
//
// A blocked thread is read from outside, and a running one is sampled by a perf event. Those do no
// harm, so a long stretch is also sampled now and then while it is on time. A signal serves only
// for an overdue stretch that a perf event cannot reach: where the site forbids them, or forbids
// them in the kernel and the thread stays there, or where an interpreter must be prompted.
#pragma once

#include <optional>

#include "probe/watch/watchdog.h"

namespace lastin::watch {

// `setup` is never destroyed. The sampler adds its descriptors to `events`, an epoll, each with a
// number that is not 0. It can take tens of milliseconds.
void prepare_sampler(const Setup& setup, int events);

// On the lane's own thread, around a stretch that usually takes `usual_ticks`. If its samples fit
// their buffer until it is overdue, the second collects them, and the watchdog need not wake.
void begin_long_stretch(std::uint16_t lane, std::uint64_t ticks, std::uint64_t usual_ticks,
                        std::uint64_t due_in_ticks);
void end_long_stretch(std::uint16_t lane);
// The thread is ending, perhaps in such a stretch.
void leave_samples_to_watchdog(std::uint16_t lane);

enum class Blocked : std::uint8_t { no, on_file, elsewhere };

// The rest are for the watchdog. These are for the lane's thread, and the second also takes any
// OpenMP threads that are at work.
Blocked sample_if_blocked(std::uint16_t lane);
Blocked sample_overdue(std::uint16_t lane, const Progress& progress);
// As its stretch becomes overdue, whose samples must then outlast those of healthy ones.
void keep_early_samples(std::uint16_t lane);
// For a thread that a signal's handler may be keeping from its call. It never takes a signal. False
// if the thread is plainly in none, which an empty sample then says if earlier ones may not.
bool sample_long_call(std::uint16_t lane, bool is_first);
// With the number of a descriptor that is readable, or has hung up since its thread has `ended`.
// Gives the lane, if that is an overdue one's own thread.
std::optional<std::uint16_t> collect_samples(std::uint64_t number, bool ended);
void stop_sampler();

}  // namespace lastin::watch
