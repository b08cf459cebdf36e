#include "service/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>

#include "net/address.h"
#include "net/small_file.h"
#include "service/folder.h"
#include "service/incarnation.h"
#include "service/metrics.h"

namespace lastin {
namespace {

using namespace std::chrono_literals;

// A collector that listens on all addresses is the one in the list with its port and one of this
// machine's addresses.
bool is_own(const std::string& collector, const sockaddr_in& listen) try {
  sockaddr_in address = resolve(collector);
  if (address.sin_port != listen.sin_port) return false;
  if (listen.sin_addr.s_addr != INADDR_ANY)
    return address.sin_addr.s_addr == listen.sin_addr.s_addr;
  address.sin_port = 0;
  return static_cast<bool>(bind_socket(SOCK_DGRAM, address, ""));
} catch (const BadInput&) {
  return false;
}

Slot own_slot(const DaemonConfig& config) {
  const std::vector<std::string>& all = config.collectors;
  check_collectors(all);
  auto own = std::ranges::find(all, config.listen);
  if (own == all.end()) {
    const sockaddr_in listen = resolve(config.listen);
    own = std::ranges::find_if(all, [&](const std::string& one) { return is_own(one, listen); });
  }
  if (own == all.end()) {
    throw BadInput(
        fmt::format("--collectors does not name {}; list every collector, this one "
                    "included",
                    config.listen));
  }
  return static_cast<Slot>(own - all.begin());
}

// Readers hold the lock for a moment now and then.
Fd take_folder(const DaemonConfig& config) {
  std::error_code failure;
  std::filesystem::create_directories(config.dir, failure);
  if (failure) {
    throw BadInput(fmt::format("cannot make {}: {}; choose another folder with --data",
                               config.dir.string(), failure.message()));
  }
  // SQLite syncs the names of its files, but not those of the folders above them.
  sync_names(config.dir);
  for (const auto deadline = std::chrono::steady_clock::now() + 1s;;) {
    if (Fd lock = lock_path(config.dir, config.standby ? LOCK_EX : LOCK_EX | LOCK_NB)) return lock;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw BadInput(
          fmt::format("{} is in use by another collector, or cannot be read; give each "
                      "collector its own --data",
                      config.dir.string()));
    }
    std::this_thread::sleep_for(10ms);
  }
}

// A dying process lets go of its lock a moment before its port.
Fd take_port(const DaemonConfig& config) {
  for (int tries = config.standby ? 500 : 10;; --tries) {
    try {
      return bind_socket(SOCK_STREAM, resolve(config.listen), "choose another with --listen");
    } catch (const BadInput&) {
      if (tries == 0) throw;
      std::this_thread::sleep_for(10ms);
    }
  }
}

}  // namespace

Daemon::Daemon(DaemonConfig config)
    : config_(std::move(config)),
      slot_(own_slot(config_)),
      lock_(take_folder(config_)),
      listener_(take_port(config_)) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

void Daemon::run() {
  const auto show = [this](Life* life) {
    const std::lock_guard lock(mutex_);
    life_ = life;
  };
  const auto hide = [&](Life* /*life*/) { show(nullptr); };
  for (bool damaged = false; !stopping_;) {
    try {
      if (std::exchange(damaged, false)) SqliteDisk::salvage(config_.dir);
      Life life(config_, slot_, listener_);
      const std::unique_ptr<Life, decltype(hide)> shown(&life, hide);
      show(&life);
      log_event(fmt::format("collector {} of {}, on {}", raw(slot_) + 1, config_.collectors.size(),
                            config_.listen));
      life.run(stopping_);
    } catch (const DiskCorrupt& failure) {
      log_event(fmt::format("{}; keeping what is whole and fetching the rest", failure.what()));
      damaged = true;
    }
  }
}

void Daemon::stop() {
  stopping_ = true;
  const std::lock_guard lock(mutex_);
  if (life_ != nullptr) life_->wake();
}

std::string Daemon::metrics() {
  const std::lock_guard lock(mutex_);
  const auto [inspection, strangers] =
      life_ != nullptr ? life_->last_inspection() : std::pair<Reply, std::uint64_t>();
  return metrics_text(inspection, strangers);
}

}  // namespace lastin
