// forking c|c++: node 1 forks a child that ends its copy of the node, as at its exit.
#include <sys/wait.h>
#include <unistd.h>

#include <optional>
#include <string_view>
#include <vector>

#include "lastin/lastin.h"
#include "lastin/lastin.hpp"

namespace {

bool child_ends_well(const std::function<void()>& end) {
  const pid_t child = fork();
  if (child == 0) {
    alarm(30);
    end();
    _exit(0);
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

bool on_the_c_api() {
  lastin_node* node = nullptr;
  if (lastin_open(&node) != LASTIN_OK || lastin_start(node) != LASTIN_OK) return false;
  const bool well =
      lastin_node_index(node) != 1 || child_ends_well([&] { lastin_close(node, nullptr); });
  // This takes the place in the stream that the child's words would have had.
  const std::vector<std::uint32_t> parents(lastin_node_count(node), 0);
  lastin_barrier* step = nullptr;
  lastin_define_barrier(node, "step", parents.data(), 1, 0, &step);
  return lastin_close(node, nullptr) == LASTIN_OK && well;
}

bool on_the_runtime() {
  std::optional<lastin::Runtime> runtime(std::in_place);
  const lastin::Barrier step = runtime->barrier("step");
  runtime->wait(runtime->start());
  const bool well = runtime->node() != 1 || child_ends_well([&] { runtime.reset(); });
  step.arrive(0);
  runtime->wait(step.triggered(0));
  runtime->finish();
  return well;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  return (std::string_view(argv[1]) == "c" ? on_the_c_api() : on_the_runtime()) ? 0 : 1;
}
