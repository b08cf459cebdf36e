// signalled_node MODE:
//   capi, runtime  Block SIGUSR1 once lastin's threads run, send it to the process, and collect it.
//   finish         Print the node's number and process id just before finish().
//   no-barrier     Finish at once.
//   give-up        The last node leaves with 7 by an exception, and is the last to exit.
#include <lastin/lastin.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <lastin/lastin.hpp>
#include <stdexcept>
#include <string>

namespace {

sigset_t block_warning() {
  sigset_t warning;
  sigemptyset(&warning);
  sigaddset(&warning, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &warning, nullptr);
  return warning;
}

int collect(const sigset_t& warning) {
  kill(getpid(), SIGUSR1);
  return sigwaitinfo(&warning, nullptr) == SIGUSR1 ? 0 : 1;
}

int with_c_api() {
  lastin_node* node = nullptr;
  if (lastin_open(&node) != LASTIN_OK || lastin_start(node) != LASTIN_OK) return 2;
  const int status = collect(block_warning());
  lastin_close(node, nullptr);
  return status;
}

int with_runtime(const std::string& mode) {
  lastin::Runtime runtime;
  if (mode == "no-barrier") {
    runtime.wait(runtime.start());
    runtime.finish();
    return 0;
  }
  const lastin::Op work = runtime.op("work");
  const lastin::Barrier step = runtime.barrier("step");
  runtime.wait(runtime.start());
  const sigset_t warning = block_warning();
  // What an op starts would inherit this.
  sigset_t in_op{};
  step.arrive(0, runtime.spawn(work, {}, [&] { pthread_sigmask(SIG_BLOCK, nullptr, &in_op); }));
  runtime.wait(step.triggered(0));
  if (sigismember(&in_op, SIGUSR1) != 1 || sigismember(&in_op, SIGTERM) != 0) return 3;
  if (mode == "give-up" && runtime.node() + 1 == runtime.nodes()) throw std::domain_error("");
  const int status = collect(warning);
  std::printf("%u %d\n", runtime.node(), getpid());
  std::fflush(stdout);
  runtime.finish();
  return status;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string mode = argc > 1 ? argv[1] : "";
  return mode == "capi" ? with_c_api() : with_runtime(mode);
} catch (const std::domain_error&) {
  sleep(1);
  return 7;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
