#include "service/incarnation.h"

#include <fmt/chrono.h>

#include "net/address.h"
#include "store/exchange.h"

namespace lastin {
namespace {

constexpr std::size_t kQueriesAtOnce = 8;
constexpr Nanos kInspectPeriod = 250 * kMilli;
// Chores that are left at a stop are done after the next start.
constexpr Nanos kStopLimit = 300 * kMilli;

// Checking takes about a second a gigabyte, so a larger disk is checked only once it shows damage.
constexpr std::uint64_t kCheckedAtStartBytes = 128U << 20;
constexpr Nanos kBetweenChecks = 60 * kSecond;

Incarnation time_of_day() {
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<Incarnation>(now.count());
}

}  // namespace

void log_event(const std::string& text) {
  const std::string line = fmt::format("{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), text);
  std::fputs(line.c_str(), stderr);
}

Daemon::Life::Life(const DaemonConfig& config, Slot slot, const Fd& listener)
    : dir_(config.dir),
      disk_(dir_, SqliteDisk::Access::write),
      channel_(config.collectors, config.key),
      collector_(disk_,
                 {kFormatVersion, slot, static_cast<std::uint32_t>(channel_.slots()), host_name()},
                 time_of_day(), channel_.now()),
      peer_troubles_(channel_.slots()),
      views_(kQueriesAtOnce),
      server_(listener, config.key, kMaxRequestBytes,
              [this](std::string_view message) { return handle(message); }) {}

Daemon::Life::~Life() {
  const std::lock_guard lock(mutex_);
  ended_ = true;
  promises_.clear();
}

std::string Daemon::Life::handle(std::string_view message) {
  Request request = decode_request(message);
  if (is_query(request)) return encode(query(request));
  std::unique_lock lock(mutex_);
  if (ended_) throw StreamError("the collector is stopping");
  requests_.push_back(std::move(request));
  std::future<Reply> reply = promises_.emplace_back().get_future();
  lock.unlock();
  wake();
  return encode(reply.get());
}

Reply Daemon::Life::query(const Request& request) {
  std::unique_lock lock(mutex_);
  view_returned_.wait(lock, [&] { return !views_.empty(); });
  std::unique_ptr<SqliteDisk> view = std::move(views_.back());
  views_.pop_back();
  lock.unlock();
  const auto give_back = [&](Life* /*self*/) {
    const std::lock_guard again(mutex_);
    views_.push_back(std::move(view));
    view_returned_.notify_one();
  };
  const std::unique_ptr<Life, decltype(give_back)> at_exit(this, give_back);

  try {
    if (!view) view = std::make_unique<SqliteDisk>(dir_, SqliteDisk::Access::read);
  } catch (const DiskCorrupt&) {
    unreadable_ = true;
    throw;
  }
  Reply reply = collector_.query(request, *view);
  if (reply.shows_damage()) wake();
  return reply;
}

void Daemon::Life::serve_queue() {
  std::unique_lock lock(mutex_);
  const std::vector<Request> requests = std::exchange(requests_, {});
  std::vector<std::promise<Reply>> promises = std::exchange(promises_, {});
  lock.unlock();
  if (requests.empty()) return;
  std::vector<Reply> replies = collector_.serve(requests, channel_.now());
  for (std::size_t i = 0; i < replies.size(); ++i) promises[i].set_value(std::move(replies[i]));
}

void Daemon::Life::log_change(std::string& last, const std::string& now) {
  if (now != last) log_event(last = now);
}

// A damaged index can serve well for a while, and then misplace rows that are written later.
void Daemon::Life::check_structure(const Health& health) {
  if (health.entries_repaired == repaired_when_checked_ || channel_.now() < next_check_) return;
  disk_.check_structure();
  repaired_when_checked_ = health.entries_repaired;
  next_check_ = channel_.now() + kBetweenChecks;
}

void Daemon::Life::inspect() {
  const Request request = Inspect{};
  Reply reply = std::move(collector_.serve({&request, 1}, channel_.now())[0]);
  if (reply.health) check_structure(*reply.health);
  const bool damaged = reply.health && reply.health->damaged_spots > 0;
  log_change(own_state_, !reply.problem.empty()      ? "cannot store: " + reply.problem
                         : !reply.standing.caught_up ? "catching up"
                         : damaged                   ? "repairing damaged entries"
                                                     : "ready");
  const std::lock_guard lock(mutex_);
  inspection_ = std::move(reply);
}

std::pair<Reply, std::uint64_t> Daemon::Life::last_inspection() {
  const std::lock_guard lock(mutex_);
  return {inspection_, server_.strangers()};
}

void Daemon::Life::run(const std::atomic<bool>& stopping) {
  if (disk_.size_bytes() <= kCheckedAtStartBytes) disk_.check_structure();
  for (LocalTime inspect_at; !stopping;) {
    if (unreadable_) throw DiskCorrupt("the data file can no longer be opened");
    serve_queue();
    collector_.tidy(channel_.now());
    if (channel_.now() >= inspect_at) {
      inspect();
      inspect_at = channel_.now() + kInspectPeriod;
    }
    for (const Outcome& outcome : exchange(collector_, channel_, inspect_at)) {
      std::string& last = peer_troubles_[raw(outcome.slot)];
      if (outcome.reply && last.empty()) continue;
      log_change(last, fmt::format("peer {}: {}", channel_.name(outcome.slot),
                                   outcome.reply ? "answers" : outcome.error));
    }
  }
  serve_queue();
  const LocalTime deadline = channel_.now() + kStopLimit;
  while (collector_.has_chores() && channel_.now() < deadline) collector_.tidy(channel_.now());
}

}  // namespace lastin
