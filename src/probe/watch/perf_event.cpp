#include "probe/watch/perf_event.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "os/above_standard.h"
#include "probe/watch/kept_file.h"

namespace lastin::watch {
namespace {

using timeline::Sample;

constexpr std::uint32_t kRoomForOneBytes = 64U << 10;
constexpr std::uint32_t kStackBytes = kRoomForOneBytes - 1'024;
constexpr std::int64_t kNsInSecond = 1'000'000'000;

// A sample's record: its header, time, registers' ABI, registers, stack's room, stack and size.
constexpr std::size_t kTimeAt = 8;
constexpr std::size_t kRegistersAt = 24;
constexpr std::size_t kStackAt = kRegistersAt + sizeof(Sample::Registers) + 8;
constexpr std::size_t kStackSizeAt = kStackAt + kStackBytes;

#ifdef __aarch64__
constexpr std::uint64_t kWantedRegisters = (std::uint64_t{1} << Sample::kRegisters) - 1;
constexpr std::size_t kPlaceOfCode = Sample::kProgramCounter;
constexpr std::size_t dwarf_number(std::size_t place) { return place; }
#else
constexpr std::uint64_t kWantedRegisters = 0xff01ff;  // All but the flags and segments.
constexpr std::size_t kPlaceOfCode = 8;
constexpr std::size_t dwarf_number(std::size_t place) {
  constexpr std::array<std::size_t, 9> kFirst{0, 3, 2, 1, 4, 5, 6, 7, Sample::kProgramCounter};
  return place < kFirst.size() ? kFirst[place] : place - 1;
}
#endif

struct Allowance {
  std::int64_t clock_offset_ns = 0;
  std::atomic<std::int64_t> lockable_bytes = INT64_MAX;  // What is left.
};
constinit Allowance allowance;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

std::size_t page_bytes() { return static_cast<std::size_t>(getpagesize()); }

// Samples have the host's time, which differs from ours in a time namespace.
std::int64_t read_clock_offset_ns() {
  std::array<char, 128> text{};
  const int file = ::open("/proc/self/timens_offsets", O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  const bool any = read(file, text.data(), text.size() - 1) > 0;
  ::close(file);
  char* rest = std::strchr(text.data(), ' ');
  if (!any || rest == nullptr) return 0;
  const std::int64_t seconds = std::strtoll(rest, &rest, 10);
  return seconds * kNsInSecond + std::strtoll(rest, nullptr, 10);
}

std::uint64_t hosts_time_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return static_cast<std::uint64_t>(now.tv_sec * kNsInSecond + now.tv_nsec -
                                    allowance.clock_offset_ns);
}

// It may run on one of the program's threads.
void control(int file, unsigned long request) {
  const int saved = errno;
  if (file >= 0) ioctl(file, request, 0);
  errno = saved;
}

bool may_lock_any_memory() {
  __user_cap_header_struct own{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &own, sets.data()) == 0 &&
         (sets[0].effective & CAP_TO_MASK(CAP_IPC_LOCK)) != 0;
}

void* map_buffer(int file, std::size_t bytes) {
  if (!leaves_enough_descriptors(file)) return MAP_FAILED;
  void* const mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapped != MAP_FAILED) allowance.lockable_bytes -= static_cast<std::int64_t>(bytes);
  return mapped;
}

}  // namespace

bool PerfEvent::prepare(int processes) {
  allowance.clock_offset_ns = read_clock_offset_ns();
  rlimit limit{};
  if (getrlimit(RLIMIT_MEMLOCK, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY ||
      may_lock_any_memory()) {
    return false;
  }
  allowance.lockable_bytes = static_cast<std::int64_t>(limit.rlim_cur / 4 / processes);
  return true;
}

bool PerfEvent::over_share() { return allowance.lockable_bytes < 0; }

bool PerfEvent::open(const Options& options) {
  perf_event_attr wanted{};
  wanted.size = sizeof wanted;
  wanted.type = PERF_TYPE_SOFTWARE;
  wanted.config = PERF_COUNT_SW_CPU_CLOCK;
  wanted.sample_period = options.period_ns;
  wanted.sample_type = PERF_SAMPLE_TIME | PERF_SAMPLE_REGS_USER | PERF_SAMPLE_STACK_USER;
  wanted.sample_regs_user = kWantedRegisters;
  wanted.sample_stack_user = kStackBytes;
  wanted.disabled = 1;
  wanted.exclude_kernel = options.in_kernel ? 0 : 1;
  wanted.use_clockid = 1;
  wanted.clockid = CLOCK_MONOTONIC_RAW;
  wanted.watermark = 1;
  wanted.wakeup_watermark = std::max(options.room - 1, 1U) * (kStackBytes - 8);
  data_bytes_ = std::size_t{options.room} * kRoomForOneBytes;
  if (!options.last_resort &&
      allowance.lockable_bytes < static_cast<std::int64_t>(page_bytes() + data_bytes_))
    return false;
  const int file = above_standard(static_cast<int>(
      syscall(SYS_perf_event_open, &wanted, options.thread, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  if (file < 0) return false;
  void* const mapped = map_buffer(file, page_bytes() + data_bytes_);
  if (mapped == MAP_FAILED) return syscall(SYS_close, file), false;
  ioctl(file, PERF_EVENT_IOC_ID, &id_);
  page_ = static_cast<perf_event_mmap_page*>(mapped);
  file_ = file + 1;
  return true;
}

void PerfEvent::close() {
  stop();  // A child of the program's may keep it open.
  const int file = descriptor();
  if (file < 0) return;
  munmap(page_, page_bytes() + data_bytes_);
  allowance.lockable_bytes += static_cast<std::int64_t>(page_bytes() + data_bytes_);
  const std::uint64_t own_id = id_;
  file_ = 0;  // From here on another thread may open it.
  // The program may have closed all descriptors, and have a file of its own under that number.
  if (std::uint64_t id = 0; ioctl(file, PERF_EVENT_IOC_ID, &id) == 0 && id == own_id) ::close(file);
}

void PerfEvent::start() const { control(descriptor(), PERF_EVENT_IOC_ENABLE); }

void PerfEvent::stop() const { control(descriptor(), PERF_EVENT_IOC_DISABLE); }

void PerfEvent::set_period(std::uint64_t period_ns) const {
  if (is_open()) ioctl(descriptor(), PERF_EVENT_IOC_PERIOD, &period_ns);
}

std::optional<std::uint64_t> PerfEvent::oldest_age_ns() {
  while (is_open() && page_->data_tail != __atomic_load_n(&page_->data_head, __ATOMIC_ACQUIRE)) {
    const auto header = std::bit_cast<perf_event_header>(word_at(0));
    if (header.type == PERF_RECORD_SAMPLE && header.size == kStackSizeAt + 8) {
      const std::uint64_t now_ns = hosts_time_ns();
      return now_ns - std::min(now_ns, word_at(kTimeAt));
    }
    skip();
  }
  return std::nullopt;
}

std::uintptr_t PerfEvent::oldest_code() const { return word_at(kRegistersAt + 8 * kPlaceOfCode); }

void PerfEvent::take(Sample& sample) {
  for (std::size_t place = 0; place < Sample::kRegisters; ++place)
    sample.registers[dwarf_number(place)] = word_at(kRegistersAt + 8 * place);
  sample.header.size =
      static_cast<std::uint32_t>(std::min<std::uint64_t>(word_at(kStackSizeAt), kStackBytes));
  copy(kStackAt, sample.bytes.data(), sample.header.size);
  skip();
}

void PerfEvent::skip() {
  __atomic_store_n(&page_->data_tail,
                   page_->data_tail + std::bit_cast<perf_event_header>(word_at(0)).size,
                   __ATOMIC_RELEASE);
}

void PerfEvent::copy(std::size_t offset, void* to, std::size_t bytes) const {
  const char* const data = reinterpret_cast<const char*>(page_) + page_bytes();
  const std::size_t from = (page_->data_tail + offset) % data_bytes_;
  const std::size_t before_end = std::min(bytes, data_bytes_ - from);
  std::memcpy(to, data + from, before_end);
  std::memcpy(static_cast<char*>(to) + before_end, data, bytes - before_end);
}

std::uint64_t PerfEvent::word_at(std::size_t offset) const {
  std::uint64_t word = 0;
  copy(offset, &word, sizeof word);
  return word;
}

}  // namespace lastin::watch
