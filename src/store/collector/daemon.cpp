#include "store/collector/daemon.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <future>

#include "base/helper_thread.h"
#include "net/address.h"
#include "store/collector/daemon_instance.h"
#include "store/collector/folder.h"
#include "store/collector/metrics.h"
#include "store/collector/read_watch.h"
#include "store/collector/repair.h"
#include "timeline/short_slices.h"
#include "timeline/turn_cutter.h"
#include "timeline/turn_log.h"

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

// A name server may hang, and then the answer is no.
bool are_all_on_this_machine(const std::vector<std::string>& collectors) {
  std::packaged_task task([collectors] {
    return std::ranges::all_of(collectors, [](const std::string& one) {
      sockaddr_in anywhere = resolve(one);
      anywhere.sin_addr.s_addr = INADDR_ANY;
      return is_own(one, anywhere);
    });
  });
  std::future<bool> answer = task.get_future();
  start_thread(std::move(task)).detach();
  try {
    return answer.wait_for(500ms) == std::future_status::ready && answer.get();
  } catch (const BadInput&) {
    return false;
  }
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

void allow_all_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

Daemon::Daemon(DaemonConfig config)
    : config_(std::move(config)),
      slot_(own_slot(config_)),
      has_all_addresses_(are_all_on_this_machine(config_.collectors)),
      lock_(take_folder(config_)),
      listener_(take_port(config_)) {
  ReadWatch::install();
  allow_all_files();
}

Daemon::Daemon(DaemonConfig config, Fd listener)
    : config_(std::move(config)),
      slot_(own_slot(config_)),
      in_job_(true),
      listener_(std::move(listener)) {
  allow_all_files();
}

void Daemon::log_event(const std::string& text) const {
  if (in_job_) return;
  const std::string line = fmt::format("{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), text);
  std::fputs(line.c_str(), stderr);
}

void Daemon::run() {
  // Otherwise, on a rank's core, each of its threads would wait for the next tick, and then stall
  // the job a second time.
  timeline::ask_for_short_slices(timeline::kHelperSliceNs);
  TurnLog::publish();
  const TurnCutter cutter;
  const auto show = [this](Instance* instance) {
    const std::lock_guard lock(mutex_);
    instance_ = instance;
  };
  const auto hide = [&](Instance* /*instance*/) { show(nullptr); };
  while (!stopping_) {
    if (!in_job_) keep_folder();
    try {
      Instance instance(*this);
      const std::unique_ptr<Instance, decltype(hide)> shown(&instance, hide);
      show(&instance);
      log_event(fmt::format("collector {} of {}, on {}", raw(slot_) + 1, config_.collectors.size(),
                            config_.listen));
      return instance.run();
    } catch (const DiskCorrupt& failure) {
      if (in_job_) throw;
      log_event(fmt::format("{}; keeping what is whole and fetching the rest", failure.what()));
      repair();
    }
  }
}

// Another collector may have made a new one under its name.
void Daemon::keep_folder() {
  if (still_locks(lock_, config_.dir)) return;
  if (config_.of_launcher) throw BadInput(fmt::format("{} has been removed", config_.dir.string()));
  lock_ = take_folder(config_);
}

// Each repair keeps a file, so those that follow each other closely wait longer and longer.
void Daemon::repair() {
  using Clock = std::chrono::steady_clock;
  std::vector<std::filesystem::path> neighbours;
  for (const Slot other : all_slots(config_.of_launcher ? kReplicas : 0)) {
    if (other != slot_)
      neighbours.push_back(StoreFolder{config_.dir.parent_path()}.collector(other));
  }
  while (!stopping_) {
    if (Clock::now() < next_repair_) {
      std::this_thread::sleep_for(10ms);
      continue;
    }
    repair_pause_ = Clock::now() > next_repair_ + 10min ? 100ms : 2 * repair_pause_;
    repair_pause_ = std::clamp<std::chrono::milliseconds>(repair_pause_, 100ms, 5min);
    next_repair_ = Clock::now() + repair_pause_;
    keep_folder();
    try {
      return repair_disk(config_.dir, neighbours);
    } catch (const DiskFailure& failure) {
      log_event(failure.what());
    }
  }
}

void Daemon::stop() {
  stopping_ = true;
  wake();
}

void Daemon::release() {
  released_ = true;
  wake();
}

void Daemon::wake() {
  const std::lock_guard lock(mutex_);
  if (instance_ != nullptr) instance_->wake();
}

std::pair<Reply, std::uint64_t> Daemon::last_inspection() {
  const std::lock_guard lock(mutex_);
  return instance_ != nullptr ? instance_->last_inspection() : std::pair<Reply, std::uint64_t>();
}

std::string Daemon::metrics() {
  const auto [inspection, strangers] = last_inspection();
  return metrics_text(inspection, strangers);
}

}  // namespace lastin
