#include "probe/watch/own_threads.h"

#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <string_view>

namespace lastin::watch {
namespace {

using timeline::ThreadPeek;

constexpr std::size_t kMostKnownThreads = 512;
constexpr std::ptrdiff_t kThreadsWithKeptFiles = 6;  // The program may need all its descriptors.

struct Known {
  pid_t thread = 0;
  KeptFile status;
  KeptFile call;
  std::uintptr_t stacks_end = 0;

  void forget() {
    status.close();
    call.close();
    *this = {};
  }
};

struct OwnThreads {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  std::array<Known, kMostKnownThreads> known{};
  KeptFile maps;
};
constinit OwnThreads own;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// Past the table's size, the last place serves all further threads in turn.
Known& place_of(pid_t thread) {
  auto* place = std::ranges::find(own.known, thread, &Known::thread);
  if (place != own.known.end()) return *place;
  const pid_t process = getpid();
  const bool full = own.known.back().thread != 0;
  for (Known& one : std::span(own.known).first(full ? own.known.size() : kThreadsWithKeptFiles)) {
    if (one.thread != 0 && syscall(SYS_tgkill, process, one.thread, 0) != 0) one.forget();
  }
  place = std::ranges::find(own.known.begin(), own.known.end() - 1, 0, &Known::thread);
  place->forget();
  place->thread = thread;
  return *place;
}

void with_known(pid_t thread, auto use) {
  pthread_mutex_lock(&own.mutex);
  use(place_of(thread));
  pthread_mutex_unlock(&own.mutex);
}

bool standard_descriptors_are_open() {
  std::array<pollfd, 3> files{{{STDIN_FILENO}, {STDOUT_FILENO}, {STDERR_FILENO}}};
  timespec at_once{};
  syscall(SYS_ppoll, files.data(), files.size(), &at_once, nullptr, 0);
  return std::ranges::none_of(files, [](const pollfd& file) { return file.revents == POLLNVAL; });
}

long read_kept(pid_t thread, const char* path, std::span<char> text) {
  long size = -1;
  with_known(thread, [&](Known& known) {
    const bool keeps = &known - own.known.data() < kThreadsWithKeptFiles;
    if (!keeps && !standard_descriptors_are_open()) return;
    KeptFile& kept = std::string_view(path).ends_with("stat") ? known.status : known.call;
    kept.with(path,
              [&](int file) { size = syscall(SYS_pread64, file, text.data(), text.size(), 0); });
    if (!keeps) kept.close();
    if (size < 0) known.forget();  // A later thread may get the number.
  });
  return size;
}

// Of the mapping that holds `address`, or 0. Each line begins "FROM-TO ".
std::uintptr_t start_of_mapping(int maps, std::uintptr_t address) {
  std::array<char, 4'096> text{};
  std::array<char, 40> line{};
  std::size_t length = 0;
  for (long size = 0, at = 0; (size = syscall(SYS_pread64, maps, &text, sizeof text, at)) > 0;
       at += size) {
    for (const char next : std::span(text).first(size)) {
      if (length + 1 < line.size()) line[length++] = next;
      if (next != '\n') continue;
      length = 0;
      char* rest = nullptr;
      const std::uintptr_t from = std::strtoull(line.data(), &rest, 16);
      if (address < std::strtoull(rest + 1, nullptr, 16)) return from <= address ? from : 0;
    }
  }
  return 0;
}

// The C library keeps a thread's own record, and in it this list, at the top of its stack.
std::uintptr_t find_stacks_end(pid_t thread) {
  std::uintptr_t list = 0;
  std::size_t size = 0;
  std::uintptr_t end = 0;
  if (syscall(SYS_get_robust_list, thread, &list, &size) == 0)
    own.maps.with("/proc/self/maps", [&](int maps) { end = start_of_mapping(maps, list); });
  return end;
}

}  // namespace

ThreadPeek peek_at(pid_t thread) { return {getpid(), thread, read_kept}; }

// A page that was never touched is not in memory.
bool has_kept_clear_of_stacks_end(pid_t thread, std::size_t bytes) {
  std::uintptr_t end = 0;
  with_known(thread, [&](Known& known) {
    if (known.stacks_end == 0) known.stacks_end = find_stacks_end(thread);
    end = known.stacks_end;
  });
  std::array<unsigned char, 64> pages{};
  bytes = std::min(bytes, pages.size() * getpagesize());
  return syscall(SYS_mincore, end, bytes, pages.data()) == 0 &&
         std::ranges::none_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

void close_threads_files() {
  pthread_mutex_lock(&own.mutex);
  for (Known& one : own.known) one.forget();
  own.maps.close();
  pthread_mutex_unlock(&own.mutex);
}

}  // namespace lastin::watch
