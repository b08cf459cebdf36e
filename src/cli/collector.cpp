// lastin collector
#include <pthread.h>

#include <csignal>
#include <thread>

#include "cli/commands.h"
#include "net/key.h"
#include "serve/http.h"
#include "service/daemon.h"
#include "store/disk.h"

namespace lastin::cli {
namespace {

struct CollectorOptions {
  DaemonConfig daemon;
  std::filesystem::path key_file;
  std::string metrics;
};

int run_collector(CollectorOptions options) {
  options.daemon.key = read_key_file(options.key_file);
  Daemon daemon(std::move(options.daemon));

  // A limit on file size is then an error like a full disk, and a closed log no error at all.
  std::signal(SIGXFSZ, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t stops;
  sigemptyset(&stops);
  for (const int stop : {SIGINT, SIGTERM}) sigaddset(&stops, stop);
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  const std::jthread watcher([&](const std::stop_token& ended) {
    const std::stop_callback release(ended,
                                     [self = pthread_self()] { pthread_kill(self, SIGINT); });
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
  return [options] { return run_collector(*options); };
}

}  // namespace lastin::cli
