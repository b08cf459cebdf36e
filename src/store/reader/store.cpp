#include "store/reader/store.h"

#include <fmt/format.h>

#include <thread>

#include "net/key.h"
#include "store/collector/local_collectors.h"
#include "store/reader/admin.h"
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
  std::optional<SocketChannel> presence;  // Its connections show that the run is not over.

  bool may_use_local_collectors(const std::filesystem::path& program, Scope scope) try {
    if (scope == Scope::job) return false;
    std::error_code failure;
    std::filesystem::create_directories(folder.dir, failure);
    if (folder.suits_local_collectors()) local.emplace(folder, program);
    return local.has_value();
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
    if (!state.local) state.local.emplace(state.folder, program);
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

void Recording::check_name(const std::string& name) {
  refuse_taken_name(*state_->channel(), name, std::nullopt, kStartLimit);
}

void Recording::begin(const RunInfo& run) {
  refuse_taken_name(*state_->channel(), run.name, run.id, kStartLimit);
  if (state_->collectors.empty()) return;
  state_->presence.emplace(state_->collectors, state_->key);
  publish(*state_->presence, {run}, state_->local ? kLocalStartLimit : kStartLimit,
          {.heartbeat = Heartbeat{run.id, kLauncher}});
}

bool Recording::leave_note(const RunInfo& run, const std::string& how,
                           const std::filesystem::path& leftover_dir) try {
  // The note tells readers that nothing more is coming, and a batch job may end with this process.
  const JobFolder job = JobFolder::of(state_->folder.dir, run.id);
  const LocalTime deadline =
      SocketChannel::steady_now() + (tells_of_failure(how) ? kDrainLimit : kNoteLimit);
  while (!state_->folder.dir.empty() && job.is_running() &&
         SocketChannel::steady_now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  std::vector<Parcel> waiting;
  for (Log& log : logs_in_spool_files(leftover_dir, run.id)) waiting.push_back({std::move(log)});
  return publish(*state_->channel(), {run, how}, kNoteLimit, {.parcels = std::move(waiting)})
      .empty();
} catch (const std::exception&) {
  return false;  // Without the note, readers say that the run's roots are silent.
}

}  // namespace lastin
