// lastin collector
#include <malloc.h>
#include <pthread.h>

#include <csignal>
#include <thread>

#include "cli/commands.h"
#include "net/key.h"
#include "serve/http.h"
#include "store/collector/daemon.h"
#include "store/collector/disk.h"
#include "store/collector/in_job.h"
#include "store/collector/local_collectors.h"

namespace lastin::cli {
namespace {

struct CollectorOptions {
  DaemonConfig daemon;
  std::filesystem::path key_file;
  std::string metrics;
  bool in_job = false;
};

int run_collector(CollectorOptions options) {
  options.daemon.key = read_key_file(options.key_file);
  // Otherwise each batch's columns are given back to the kernel, and faulted in again.
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
  if (options.in_job) return run_in_job(std::move(options.daemon)), 0;
  const bool standby = options.daemon.standby;
  Daemon daemon(std::move(options.daemon));

  // A limit on file size is then an error like a full disk, and a closed log no error at all.
  std::signal(SIGXFSZ, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, kLaunchersStop);
  struct sigaction inherited {};
  sigaction(SIGTERM, nullptr, &inherited);
  if (inherited.sa_handler != SIG_IGN) sigaddset(&stops, SIGTERM);
  if (inherited.sa_handler != SIG_IGN || !standby) sigaddset(&stops, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  const std::jthread watcher([&](const std::stop_token& ended) {
    const std::stop_callback release(
        ended, [self = pthread_self()] { pthread_kill(self, kLaunchersStop); });
    int received = 0;
    sigwait(&stops, &received);
    daemon.stop();
  });

  std::optional<serve::HttpServer> metrics;
  if (!options.metrics.empty()) {
    metrics.emplace(options.metrics, 2, [&](const serve::Request& request) {
      if (request.path != std::vector<std::string>{"metrics"}) {
        throw serve::HttpError(404, "a collector serves only /metrics");
      }
      return serve::Response{200, "text/plain; version=0.0.4", daemon.metrics()};
    });
  }
  try {
    daemon.run();
  } catch (const DiskFailure& failure) {
    throw BadInput(std::string(failure.what()) + "; give --data a writable folder with free space");
  }
  return 0;
}

}  // namespace

Action define_collector(CLI::App& command) {
  const auto options = std::make_shared<CollectorOptions>();
  command.add_option("--data", options->daemon.dir, "This collector's own folder")
      ->type_name("DIR")
      ->required();
  command.add_option("--listen", options->daemon.listen, "This collector's address")
      ->type_name("HOST:PORT")
      ->required();
  command
      .add_option("--collectors", options->daemon.collectors,
                  "All the collectors, this one included, in the same order on each")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--key-file", options->key_file, "The secret, 16 bytes or more")
      ->type_name("FILE")
      ->required();
  command.add_option("--metrics", options->metrics, "Serve Prometheus metrics at /metrics here")
      ->type_name("HOST:PORT");
  command.add_flag("--standby", options->daemon.standby,
                   "If another collector has the folder, wait and take over when it ends");
  command.add_flag("--of-launcher", options->daemon.of_launcher)->group("");
  command.add_flag("--in-job", options->in_job)->group("");  // Only jobs give it.
  return [options] { return run_collector(*options); };
}

}  // namespace lastin::cli
