#include "probe/mpi/hydra_job.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>

#include "timeline/handshake.h"
#include "timeline/segment_writer.h"

namespace lastin::mpi {
namespace {

// Empty unless a proxy serves this rank.
std::array<char, 32> proxys_file(const char* name) {
  std::array<char, 32> path{};
  const char* const socket = std::getenv("PMI_FD");
  if (socket == nullptr) return path;
  const pid_t proxy =
      timeline::peer_of_socket(static_cast<int>(std::strtol(socket, nullptr, 10))).pid;
  std::snprintf(path.data(), path.size(), "/proc/%d/%s", proxy, name);
  return path;
}

bool is_pipe(const char* path) {
  struct stat status {};
  return stat(path, &status) == 0 && S_ISFIFO(status.st_mode);
}

}  // namespace

int open_proxys_standard_error() {
  const auto path = proxys_file("fd/2");
  if (hydra_job() == 0 || !is_pipe("/proc/self/fd/2") || !is_pipe(path.data())) return -1;
  // Without a reader it would block.
  const int file = open(path.data(), O_WRONLY | O_NONBLOCK | O_CLOEXEC);
  if (file >= 0) fcntl(file, F_SETFL, 0);
  return file;
}

std::uint64_t hydra_job() {
  std::FILE* const words = std::fopen(proxys_file("cmdline").data(), "re");
  if (words == nullptr) return 0;
  char* word = nullptr;
  std::size_t room = 0;
  const auto next = [&] { return getdelim(&word, &room, '\0', words) > 0; };
  while (next() && std::string_view(word) != "--control-port") continue;
  const std::uint64_t job = next() ? timeline::hash_bytes(word) : 0;
  std::free(word);
  std::fclose(words);
  return job;
}

}  // namespace lastin::mpi
