#include "probe/mpi/ucx_parting.h"

#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "probe/mpi/preload/loaded_object.h"

namespace lastin::mpi {
namespace {

constexpr const char* kProgress = "ucp_worker_progress";
constexpr const char* kDestroy = "ucp_worker_destroy";
constexpr std::size_t kMostWorkers = 64;  // MPICH's own limit.
constexpr int kBetweenAnswersMs = 1;

struct Parting {
  unsigned (*progress)(void* worker) = nullptr;
  void (*destroy)(void* worker) = nullptr;
  pthread_t thread{};
  std::array<void*, kMostWorkers> workers{};  // Those that the library has polled, or null.
  bool in_progress = false;
};
constinit Parting parting;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

bool is_parting_thread() { return pthread_equal(pthread_self(), parting.thread) != 0; }

unsigned progress(void* worker) {
  if (!is_parting_thread()) return parting.progress(worker);
  const auto fits = [&](const void* known) { return known == worker || known == nullptr; };
  if (auto* const place = std::ranges::find_if(parting.workers, fits);
      place != parting.workers.end()) {
    *place = worker;
  }
  parting.in_progress = true;
  const unsigned events = parting.progress(worker);
  parting.in_progress = false;
  return events;
}

void destroy(void* worker) {
  parting.workers = {};
  parting.destroy(worker);
}

ssize_t read_launcher(int file, void* bytes, std::size_t size) {
  if (is_parting_thread() && !parting.in_progress) {
    pollfd launcher{file, POLLIN, 0};
    while (parting.workers.front() != nullptr && poll(&launcher, 1, kBetweenAnswersMs) <= 0) {
      for (void* const worker : parting.workers) {
        while (worker != nullptr && progress(worker) != 0) continue;
      }
    }
  }
  return read(file, bytes, size);
}

std::uintptr_t bind_to_parting(const char* name, std::uintptr_t bound) {
  const std::string_view symbol = name;
  if (symbol == kProgress) return reinterpret_cast<std::uintptr_t>(progress);
  if (symbol == kDestroy) return reinterpret_cast<std::uintptr_t>(destroy);
  return symbol == "read" ? reinterpret_cast<std::uintptr_t>(read_launcher) : bound;
}

}  // namespace

void answer_peers_while_parting() {
  const auto ucx =
      LoadedObject::find([](const LoadedObject& object) { return object.defines(kProgress); });
  const auto library = LoadedObject::holding(reinterpret_cast<std::uintptr_t>(PMPI_Comm_rank));
  if (!ucx || !library) return;
  parting.progress = reinterpret_cast<decltype(parting.progress)>(ucx->address_of(kProgress));
  parting.destroy = reinterpret_cast<decltype(parting.destroy)>(ucx->address_of(kDestroy));
  parting.thread = pthread_self();
  // The preloaded library has written to the same table, so the system allows it.
  [[maybe_unused]] const bool rebound = library->rebind(bind_to_parting);
}

}  // namespace lastin::mpi
