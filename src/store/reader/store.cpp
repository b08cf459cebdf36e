#include "store/reader/store.h"

#include <fmt/format.h>

#include <list>
#include <thread>

#include "net/key.h"
#include "store/collector/local_collectors.h"
#include "store/reader/admin.h"
#include "store/reader/catalogue.h"
#include "store/reader/run_presence.h"
#include "store/reader/store_channel.h"
#include "store/writer/spool_file.h"

namespace lastin {
namespace {

constexpr Nanos kStartLimit = 250 * kMilli;
// A folder's collectors have only just been started, perhaps on a busy machine.
constexpr Nanos kLocalStartLimit = 2 * kSecond;
constexpr Nanos kNoteLimit = 300 * kMilli;
constexpr Nanos kDrainLimit = 3 * kSecond;

bool holds_jobs(const StoreFolder& folder) try {
  return !JobFolder::all_in(folder.dir).empty();
} catch (const std::system_error& failure) {
  throw Unsure(failure.what());
}

// Those that have no note, if no launcher is left to give them one.
std::vector<RunFacts> abandoned_runs(const StoreFolder& folder) {
  if (!folder.has_disks() || !folder.is_deserted()) return {};
  FolderChannel disks(folder);
  Poll poll(disks, List{}, all_slots(kReplicas));
  poll.hear_most(kLocalStartLimit);
  std::vector<RunFacts> runs;
  for (const auto& [id, run] : catalogue_so_far(poll).runs) {
    if (!run.note && !run.deleted) runs.push_back({run.info, kAbandoned});
  }
  return folder.is_deserted() ? runs : std::vector<RunFacts>();
}

// The collectors would say so only in their logs, and the run only at its end.
void say_if_nearly_full(const std::filesystem::path& dir) {
  constexpr std::uintmax_t kLeastBytes = 2U << 20;
  std::error_code unknown;
  const std::uintmax_t left = std::filesystem::space(dir, unknown).available;
  if (left >= kLeastBytes) return;
  fmt::print(stderr,
             "lastin: {} has only {} KiB free; make room, or the records will be left for "
             "`lastin recover`\n",
             dir.string(), left >> 10);
}

// The kernel of a process that is stopped takes a connection, but nothing greets it.
bool has_suspended_collectors(const StoreFolder& folder) {
  const std::vector<std::string> addresses = folder.addresses();
  if (!folder.has_launcher() || folder.has_other_loopback() || addresses.size() != kReplicas)
    return false;
  SocketChannel channel(addresses, read_key_file(folder.key_file()));
  Poll poll(channel, Read{}, all_slots(kReplicas));
  const auto mute = [&](const Poll::Voter& voter) {
    return !voter.settled && !channel.connected(voter.slot);
  };
  return !poll.within(kStartLimit, [&] { return std::ranges::count_if(poll.voters(), mute) < 2; });
}

}  // namespace

Reader::Connect connect_to(const StoreAddress& address) {
  if (!address.collectors.empty()) {
    check_collectors(address.collectors);
    return [collectors = address.collectors, key = read_key_file(address.key_file)] {
      return std::make_unique<SocketChannel>(collectors, key);
    };
  }
  const StoreFolder folder{address.dir};
  const bool has_jobs = holds_jobs(folder);
  if (!has_jobs) folder.refuse_if_used_elsewhere();
  if (!has_jobs && !folder.has_disks()) {
    throw NotFound(
        fmt::format("there is no store in {}; give its folder with --store, or record a "
                    "run with `lastin run`",
                    address.dir.string()));
  }
  return [folder] { return std::make_unique<StoreChannel>(folder); };
}

std::unique_ptr<Reader> open_store(const StoreAddress& address) {
  return std::make_unique<Reader>(connect_to(address));
}

struct Recording::State {
  StoreFolder folder;
  std::optional<LocalCollectors> local;
  std::vector<std::string> collectors;
  std::filesystem::path key_file;
  std::string key;
  std::list<RunPresence> presences;  // The latest last.

  void start_local_collectors(const std::filesystem::path& program) {
    // Readers cannot tell these from live runs while any launcher has the folder.
    const Write notes{abandoned_runs(folder)};
    local.emplace(folder, program);
    if (notes.runs.empty()) return;
    SocketChannel sockets(local->addresses(), read_key_file(folder.key_file()));
    Poll poll(sockets, notes, all_slots(kReplicas));
    poll.within(kLocalStartLimit, [&] {
      return std::ranges::any_of(poll.voters(), [](auto& one) { return one.reply.has_value(); });
    });
  }

  bool may_use_local_collectors(const std::filesystem::path& program, Scope scope) try {
    if (scope == Scope::job) return false;
    std::error_code failure;
    std::filesystem::create_directories(folder.dir, failure);
    if (!folder.suits_local_collectors() || has_suspended_collectors(folder)) return false;
    start_local_collectors(program);
    say_if_nearly_full(folder.dir);
    return true;
  } catch (const BadInput&) {
    return false;  // Another machine or user has the disks. A job's own collectors need none.
  }

  [[nodiscard]] std::unique_ptr<Channel> channel() const {
    if (!folder.dir.empty())
      return std::make_unique<StoreChannel>(folder, StoreChannel::Role::deliverer);
    return std::make_unique<SocketChannel>(collectors, key);
  }
};

Recording::Recording(const StoreAddress& address, const std::filesystem::path& program, Scope scope)
    : state_(std::make_unique<State>()) {
  State& state = *state_;
  if (address.collectors.empty()) {
    state.folder = {std::filesystem::absolute(address.dir.empty() ? "." : address.dir)};
    if (scope != Scope::local && !state.may_use_local_collectors(program, scope)) {
      state.key = address.key_file.empty() ? random_key() : read_key_file(address.key_file);
      return;
    }
    if (!state.local) state.start_local_collectors(program);
    state.collectors = state.local->addresses();
    state.key_file = state.folder.key_file();
    state.key = read_key_file(state.key_file);
  } else {
    check_collectors(address.collectors);
    state.collectors = address.collectors;
    state.key = read_key_file(address.key_file);
    state.key_file = std::filesystem::absolute(address.key_file);
  }
}

Recording::~Recording() = default;

const std::vector<std::string>& Recording::collectors() const { return state_->collectors; }
const std::string& Recording::key() const { return state_->key; }
const std::filesystem::path& Recording::folder() const { return state_->folder.dir; }
const std::filesystem::path& Recording::key_file() const { return state_->key_file; }

void Recording::begin(const RunInfo& run) {
  if (state_->collectors.empty()) return;
  attend(run.id);
  RunPresence& presence = state_->presences.back();
  // A folder's collectors end with the run, so one that is slow to start would miss a short run.
  const auto awaited = [&](Slot slot) { return state_->local && state_->local->is_alive(slot); };
  publish(presence.channel, {run}, state_->local ? kLocalStartLimit : kStartLimit,
          {.heartbeat = presence.heartbeat}, awaited);
}

void Recording::attend(RunId run) {
  // A script may start any number of programs, and the older ones have mostly ended.
  constexpr std::size_t kMostConnections = 128;
  std::list<RunPresence>& presences = state_->presences;
  if (presences.size() * state_->collectors.size() >= kMostConnections)
    let_go(presences.front().heartbeat.run);
  presences.emplace_back(run, state_->collectors, state_->key);
}

void Recording::let_go(RunId run) {
  state_->presences.remove_if([&](RunPresence& presence) {
    if (presence.heartbeat.run == run) presence.channel.never_close_in_good_order();
    return presence.heartbeat.run == run;
  });
}

void Recording::await_collectors() {
  if (state_->collectors.empty()) return;
  SocketChannel channel(state_->collectors, state_->key);
  Poll poll(channel, Read{}, all_slots(channel.slots()));
  if (state_->local) {
    poll.hear_from([&](Slot slot) { return state_->local->is_alive(slot); }, kLocalStartLimit);
  } else {
    poll.hear_most(kStartLimit);
  }
}

void Recording::outlived_nodes() {
  for (RunPresence& presence : state_->presences) presence.channel.never_close_in_good_order();
}

void Recording::stay_connected() {
  if (state_->local) state_->local->restart_dead();
  std::ranges::for_each(state_->presences, &RunPresence::stay_connected);
}

bool Recording::lacks_collector() const {
  return (state_->local && state_->local->any_dead()) ||
         std::ranges::any_of(state_->presences, &RunPresence::is_connecting);
}

bool Recording::leave_note(const RunInfo& run, const std::string& how,
                           const std::filesystem::path& leftover_dir,
                           std::vector<Log> elsewhere) try {
  // The note tells readers that nothing more is coming, and a batch job may end with this process.
  const JobFolder job = JobFolder::of(state_->folder.dir, run.id);
  // It may have been moved or removed, and a note would leave an empty run in its place.
  if (state_->collectors.empty() && !job.exists()) return true;
  const LocalTime deadline =
      SocketChannel::steady_now() + (tells_of_failure(how) ? kDrainLimit : kNoteLimit);
  while (!state_->folder.dir.empty() && job.is_running() &&
         SocketChannel::steady_now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  std::vector<Parcel> waiting;
  waiting.reserve(elsewhere.size());
  for (Log& log : elsewhere) waiting.push_back({std::move(log)});
  for (Log& log : logs_in_spool_files(leftover_dir, run.id)) waiting.push_back({std::move(log)});
  return publish(*state_->channel(), {run, how}, kNoteLimit, {.parcels = std::move(waiting)})
      .empty();
} catch (const std::exception&) {
  return false;  // Without the note, readers say that the run's roots are silent.
}

}  // namespace lastin
