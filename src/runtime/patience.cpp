#include "runtime/patience.h"

#include <sched.h>

#include <thread>

namespace lastin {
namespace {

bool has_cores_to_itself(std::size_t nodes_on_host, std::size_t workers) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) < 0) return false;
  const auto cores = static_cast<std::size_t>(CPU_COUNT(&allowed));
  // A launcher that binds each node to its own cores leaves it just those.
  const std::size_t shared = cores == workers ? std::thread::hardware_concurrency() : cores;
  return nodes_on_host * workers <= shared;
}

}  // namespace

Patience::Patience(std::size_t nodes_on_host, std::size_t workers)
    : own_cores_(has_cores_to_itself(nodes_on_host, workers)) {}

}  // namespace lastin
