#include "probe/mpi/hydra_job.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>

#include "base/parent.h"
#include "timeline/handshake.h"
#include "timeline/segment_writer.h"

namespace lastin::mpi {
namespace {

// Zero unless a proxy serves this rank through a socket that it has handed down.
pid_t own_proxy() { return timeline::peer_of_socket(pmi_socket()).pid; }

std::array<char, 32> file_of(pid_t process, const char* name) {
  std::array<char, 32> path{};
  std::snprintf(path.data(), path.size(), "/proc/%d/%s", process, name);
  return path;
}

// A hash of where its mpiexec listens, or zero if it is not a proxy of MPICH's.
std::uint64_t control_port_of(pid_t process) {
  std::FILE* const words = std::fopen(file_of(process, "cmdline").data(), "re");
  if (words == nullptr) return 0;
  char* word = nullptr;
  std::size_t room = 0;
  const auto next = [&] { return getdelim(&word, &room, '\0', words) > 0; };
  while (next() && std::string_view(word) != "--control-port") continue;
  const std::uint64_t port = next() ? timeline::hash_bytes(word) : 0;
  std::free(word);
  std::fclose(words);
  return port;
}

bool is_pipe(const char* path) {
  struct stat status {};
  return stat(path, &status) == 0 && S_ISFIFO(status.st_mode);
}

}  // namespace

pid_t mpichs_proxy() { return control_port_of(own_proxy()) != 0 ? own_proxy() : 0; }

int open_proxys_standard_error(pid_t proxy) {
  const auto path = file_of(proxy, "fd/2");
  if (proxy == 0 || !is_pipe("/proc/self/fd/2") || !is_pipe(path.data())) return -1;
  // Without a reader it would block.
  const int file = open(path.data(), O_WRONLY | O_NONBLOCK | O_CLOEXEC);
  if (file >= 0) fcntl(file, F_SETFL, 0);
  return file;
}

int pmi_socket() {
  const char* const socket = std::getenv("PMI_FD");
  return socket != nullptr ? static_cast<int>(std::strtol(socket, nullptr, 10)) : -1;
}

std::uint64_t hydra_job() {
  if (const std::uint64_t port = control_port_of(own_proxy())) return port;
  if (const char* const intels = std::getenv("I_MPI_HYDRA_UUID"))
    return timeline::hash_bytes(intels);
  // With -pmi-port the proxy hands down no socket, but it has started this rank or its wrapper.
  if (std::getenv("PMI_PORT") == nullptr) return 0;
  for (pid_t process = getppid(); process > 0; process = parent_of(process)) {
    if (const std::uint64_t port = control_port_of(process)) return port;
  }
  return 0;
}

}  // namespace lastin::mpi
