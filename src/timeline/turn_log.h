// When, and on which cores, the threads of an agent or a collector have been awake. The kernel
// tells a rank that it lost its core, but not to whom, so the host's agents look here.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "os/shared_file.h"
#include "timeline/ring.h"

namespace lastin {

// From a thread's waking to its next sleep. In between, others may have had the core, and it may
// have waited for a disk or a lock.
struct Turn {
  static constexpr std::uint64_t kUnfinished = ~std::uint64_t{0};

  std::uint64_t from_ticks = 0;
  std::uint64_t to_ticks = 0;
  Nanos cpu_ns = 0;
  int first_core = 0;
  int last_core = 0;
};

// Empty if all zeros.
class TurnLog {
 public:
  // From now on, this thread and the next to call sleep_in() have their turns in the process's log.
  static void publish();
  // In a child of the process that published it, which goes on with the log of any earlier child.
  static void take_over();
  // Null if that process has published none, or is another user's.
  static Mapped<TurnLog> of(pid_t process);

  // Makes a system call in which the thread may sleep, or move to another core.
  static int sleep_in(auto call) {
    Notes* const notes = own_notes();
    if (notes == nullptr || between_turns().exchange(true)) return call();
    note_sleep(*notes);
    const int result = call();
    note_waking(*notes);
    between_turns() = false;
    return result;
  }
  // Ends this thread's turn, and begins another. A signal's handler may call it.
  static void cut_turn() {
    sleep_in([] { return 0; });
  }

  // Of the finished turns so far.
  [[nodiscard]] Nanos cpu_ns() const;
  // What the kernel says of a thread, by its id.
  struct ThreadNow {
    Nanos cpu_ns = 0;
    int core = 0;
  };
  using AskKernel = std::function<ThreadNow(pid_t)>;
  // Adds the turns that overlap an interval. It asks only about those that are unfinished.
  void find(std::uint64_t from_ticks, std::uint64_t to_ticks, const AskKernel& ask,
            std::vector<Turn>& turns) const;

 private:
  // Even positions are of falling asleep, and odd ones of waking.
  struct Note {
    std::uint64_t ticks;
    Nanos cpu_ns;  // The thread's, when it last fell asleep.
    std::int32_t core;
    std::int32_t thread;
  };
  using Notes = timeline::Ring<Note, 10>;

  static Notes* own_notes();
  static std::atomic<bool>& between_turns();
  static void note_sleep(Notes& notes);
  static void note_waking(Notes& notes);

  std::atomic<std::uint32_t> threads_used_;
  std::array<Notes, 2> threads_;
};

}  // namespace lastin
