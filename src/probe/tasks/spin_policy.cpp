#include "probe/tasks/spin_policy.h"

#include <sched.h>

#include <thread>

namespace lastin {

std::size_t workers_per_core(std::size_t nodes_on_host, std::size_t workers) {
  cpu_set_t allowed;
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const std::size_t cores = known ? CPU_COUNT(&allowed) : workers;
  // A launcher that binds each node to its own cores leaves it just those.
  const std::size_t shared =
      cores == workers ? std::max(1U, std::thread::hardware_concurrency()) : cores;
  return (nodes_on_host * workers + shared - 1) / shared;
}

}  // namespace lastin
