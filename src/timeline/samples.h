// The stacks of threads in long or overdue stretches. A sample is only registers and a copy of the
// stack's top, which is safe to take at any moment. The agent unwinds the few that a cause needs.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include "timeline/chore_clock.h"
#include "timeline/ring.h"

namespace lastin::timeline {

struct Sample {
  enum class Kind : std::uint8_t {
    none,
    running,
    blocked,
    stopped,
    python  // `bytes` are frames as in a site's note, for the thread's samples from `ticks` on.
  };
  // By their DWARF numbers. Of a thread that is not running only the last two are known.
#ifdef __aarch64__
  static constexpr std::size_t kFramePointer = 29;
  static constexpr std::size_t kReturnAddress = 30;
  static constexpr std::size_t kStackPointer = 31;
  static constexpr std::size_t kProgramCounter = 32;
#else
  static constexpr std::size_t kFramePointer = 6;
  static constexpr std::size_t kReturnAddress = 16;
  static constexpr std::size_t kStackPointer = 7;
  static constexpr std::size_t kProgramCounter = 16;
#endif
  static constexpr std::size_t kRegisters = kProgramCounter + 1;
  using Registers = std::array<std::uint64_t, kRegisters>;

  struct Header {
    std::uint64_t ticks;
    std::uint32_t size;  // Of `bytes`.
    std::uint16_t lane;  // The one that is overdue,
    bool worker;         // which may be waiting for this other thread.
    Kind kind;
    bool on_time;   // The lane was not overdue yet.
    bool on_futex;  // It was blocked until another thread would wake it.
    bool in_call;   // The lane is in a long call of MPI's, and not in an op.
  };

  // What a `blocked` thread waited for.
  struct File {
    std::uint64_t cpu_ns;        // The thread's, which stays the same while it does not wake.
    std::array<char, 256> path;  // Ends at a zero, and so is no longer than any name.
  };

  Header header;
  Registers registers;
  File file;
  std::array<char, 64U << 10> bytes;  // From the stack pointer up.
};

// Empty if all zeros. Any thread may add, also in a signal handler, and the oldest is overwritten.
class SampleRing {
 public:
  static constexpr std::uint64_t kSize = 64;

  // `fill` gets the Sample.
  void add(auto fill) {
    const std::uint64_t position = head_.fetch_add(1);
    fill(samples_[position % kSize]);
    written_[position % kSize].store(position + 1, std::memory_order_release);
  }

  [[nodiscard]] std::uint64_t head() const { return head_.load(); }
  // What was read of a sample counts only if this holds before and after.
  [[nodiscard]] bool holds(std::uint64_t position) const {
    return written_[position % kSize].load() == position + 1 && head() - position <= kSize;
  }
  // `visit` gets the position and the Sample of all that it holds, oldest first.
  void each(auto visit) const {
    const std::uint64_t end = head();
    for (std::uint64_t position = end - std::min(end, kSize); position < end; ++position) {
      if (holds(position)) visit(position, at(position));
    }
  }
  [[nodiscard]] const Sample& at(std::uint64_t position) const {
    return samples_[position % kSize];
  }

 private:
  std::atomic<std::uint64_t> head_;
  std::array<std::atomic<std::uint64_t>, kSize> written_;
  std::array<Sample, kSize> samples_;
};

// What a process's watchdog shares with the agent.
struct Watched {
  static constexpr std::size_t kThreads = 32;

  // An epoll descriptor that is readable from when a thread is overdue until the watchdog wakes.
  // Plus 1, so that 0 is none.
  std::atomic<std::int32_t> alarms;
  std::array<std::atomic<std::int32_t>, kThreads> threads;  // By lane; 0 if it is not watched.
  std::atomic<std::uint32_t> wanted;  // The agent counts the delays that it needed a stack for.
  ChoreClock chores;
  Ring<std::uint64_t, 8> continued;  // The ticks at which stops ended.
  SampleRing samples;                // Of stretches that have become overdue, from their start.
  SampleRing on_time;                // Of all long stretches, where that needs no signal.
};

}  // namespace lastin::timeline
