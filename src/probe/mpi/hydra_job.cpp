#include "probe/mpi/hydra_job.h"

#include <cstdio>
#include <cstdlib>

#include "timeline/handshake.h"
#include "timeline/segment_writer.h"

namespace lastin::mpi {

std::uint64_t hydra_job() {
  const char* const socket = std::getenv("PMI_FD");
  if (socket == nullptr) return 0;
  std::array<char, 32> path{};
  std::snprintf(path.data(), path.size(), "/proc/%d/cmdline",
                timeline::peer_of_socket(static_cast<int>(std::strtol(socket, nullptr, 10))).pid);
  std::FILE* const words = std::fopen(path.data(), "re");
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
