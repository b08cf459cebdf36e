// Looks at a thread through /proc, of which that thread notices nothing. A process may always look
// at its own; at another's, only where it could trace it. It needs no C++ runtime.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <optional>
#include <span>

#include "timeline/samples.h"

// A reader may be at the sample that is overwritten, and learns of that from SampleRing::holds().
#define LASTIN_FILLS_SAMPLE __attribute__((no_sanitize("thread")))

namespace lastin::timeline {

// Gives how many bytes were mapped. This and the next are safe in a signal handler.
inline std::uint32_t copy_memory(pid_t process, std::uint64_t address, std::span<char> copy) {
  iovec to{copy.data(), copy.size()};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  iovec from{reinterpret_cast<void*>(address), to.iov_len};
  const long size = syscall(SYS_process_vm_readv, process, &to, 1, &from, 1, 0);
  return size > 0 ? static_cast<std::uint32_t>(size) : 0;
}

LASTIN_FILLS_SAMPLE inline void copy_stack(pid_t process, Sample& sample) {
  sample.header.size = copy_memory(process, sample.registers[Sample::kStackPointer], sample.bytes);
}

// As from pthread_getcpuclockid, for a thread of this process that is known only by its number.
inline clockid_t cpu_clock_of(pid_t thread) {
  return static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6);
}

inline std::uint64_t cpu_ns_of(pid_t thread) {
  timespec cpu{};
  clock_gettime(cpu_clock_of(thread), &cpu);
  return static_cast<std::uint64_t>(cpu.tv_sec * 1'000'000'000 + cpu.tv_nsec);
}

class ThreadPeek {
 public:
  // Reads the start of one of the thread's files, and returns as read() does.
  using Read = long(pid_t thread, const char* path, std::span<char> text);

  ThreadPeek(pid_t process, pid_t thread, Read* read = open_and_read)
      : process_(process), thread_(thread), read_(read) {}

  struct Status {
    char state = 0;                     // As `ps` shows it, or 0 if the thread has gone.
    std::uint64_t blocked_signals = 0;  // Of the first 31.
    std::int64_t born_jiffies = 0;      // Since the boot, in units of _SC_CLK_TCK.
  };
  [[nodiscard]] Status status() const {
    constexpr int kFieldsBeforeBirth = 20;  // From the end of the name.
    constexpr int kFieldsBeforeBlocked = 30;
    const Text text = read_file("stat");
    const char* field = std::strrchr(text.data(), ')');
    if (field == nullptr) return {};
    Status status{field[2]};
    for (int i = 1; i <= kFieldsBeforeBlocked; ++i) {
      field = std::strchr(field + 1, ' ');
      if (field == nullptr) return {};
      if (i == kFieldsBeforeBirth) status.born_jiffies = std::strtoll(field, nullptr, 10);
    }
    status.blocked_signals = std::strtoull(field, nullptr, 10);
    return status;
  }

  // Where a thread that is blocked or stopped left the program.
  struct Halt {
    long call = -1;  // The system call, if any.
    std::uint64_t stack = 0;
    std::uint64_t code = 0;
    std::array<std::uint64_t, 2> arguments{};  // The call's first.
    [[nodiscard]] bool is_at(const Halt& other) const {
      return call == other.call && stack == other.stack && code == other.code;
    }
    bool operator==(const Halt&) const = default;
  };
  [[nodiscard]] std::optional<Halt> halt() const {
    Text text = read_file("syscall");
    char* const code = std::strrchr(text.data(), ' ');
    if (code == nullptr) return std::nullopt;  // "running"
    *code = '\0';
    const char* const stack = std::strrchr(text.data(), ' ');
    if (stack == nullptr) return std::nullopt;
    char* next = nullptr;
    Halt halt{std::strtol(text.data(), &next, 10), std::strtoull(stack, nullptr, 16),
              std::strtoull(code + 1, nullptr, 16)};
    for (std::uint64_t& argument : halt.arguments) argument = std::strtoull(next, &next, 16);
    return halt;
  }

  // The sample is void if the thread moved while its stack was copied.
  void sample(const Halt& where, Sample::Header header, SampleRing& ring,
              const Sample::File& file = {}) const {
    ring.add([&](Sample& sample) LASTIN_FILLS_SAMPLE {
      sample.header = header;
      sample.file = file;
      sample.registers[Sample::kStackPointer] = where.stack;
      sample.registers[Sample::kProgramCounter] = where.code;
      copy_stack(process_, sample);
      const std::optional<Halt> after = halt();
      if (!after || !after->is_at(where)) sample.header.kind = Sample::Kind::none;
    });
  }

 private:
  using Text = std::array<char, 4'096>;

  static long open_and_read(pid_t /*thread*/, const char* path, std::span<char> text) {
    const int file = open(path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return -1;
    const long size = read(file, text.data(), text.size());
    close(file);
    return size;
  }

  [[nodiscard]] Text read_file(const char* name) const {
    std::array<char, 64> path{};
    std::snprintf(path.data(), path.size(), "/proc/%d/task/%d/%s", process_, thread_, name);
    Text text{};
    if (read_(thread_, path.data(), std::span(text).first(text.size() - 1)) < 0) text = {};
    return text;
  }

  pid_t process_;
  pid_t thread_;
  Read* read_;
};

}  // namespace lastin::timeline
