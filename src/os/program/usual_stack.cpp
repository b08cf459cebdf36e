// A part of lastin's own programs, which inherit a rank's `ulimit -s`, and mostly cannot raise it.
// The kernel leaves 128 MB free below the first stack, so they extend that by a plain mapping.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>

namespace {

constexpr std::size_t kUsualStackBytes = std::size_t{8} << 20;
constexpr std::size_t kEnoughStackBytes = std::size_t{1} << 20;

[[gnu::constructor(101)]] void take_usual_stack() {
  rlimit limit{};
  if (getrlimit(RLIMIT_STACK, &limit) != 0 || limit.rlim_cur >= kEnoughStackBytes) return;
  pthread_attr_t threads;
  pthread_attr_init(&threads);
  pthread_attr_setstacksize(&threads, kUsualStackBytes);
  pthread_setattr_default_np(&threads);
  pthread_attr_destroy(&threads);

  const std::size_t page = getpagesize();
  char* lowest = static_cast<char*>(__builtin_frame_address(0));
  lowest -= reinterpret_cast<std::uintptr_t>(lowest) % page;
  for (unsigned char unused = 0; mincore(lowest - page, page, &unused) == 0;) lowest -= page;
  // If this fails, the limit stays.
  [[maybe_unused]] const void* const more =
      mmap(lowest - kUsualStackBytes, kUsualStackBytes, PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_FIXED_NOREPLACE, -1, 0);
}

}  // namespace
