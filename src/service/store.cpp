#include "service/store.h"

#include <fmt/format.h>

#include "net/key.h"
#include "service/folder_channel.h"
#include "service/local_collectors.h"
#include "store/admin.h"

namespace lastin {
namespace {

constexpr Nanos kStartLimit = 250 * kMilli;
// A folder's collectors have only just been started, perhaps on a busy machine.
constexpr Nanos kLocalStartLimit = 2 * kSecond;
constexpr Nanos kNoteLimit = 300 * kMilli;

}  // namespace

Reader::Connect connect_to(const StoreAddress& address) {
  if (!address.collectors.empty()) {
    check_collectors(address.collectors);
    return [collectors = address.collectors, key = read_key_file(address.key_file)] {
      return std::make_unique<SocketChannel>(collectors, key);
    };
  }
  const StoreFolder folder{address.dir};
  folder.refuse_if_used_elsewhere();
  const auto has_data = [&](Slot slot) { return SqliteDisk::exists_in(folder.collector(slot)); };
  if (std::ranges::none_of(all_slots(kReplicas), has_data)) {
    throw BadInput(
        fmt::format("there is no store in {}; give its folder with --store, or record a "
                    "run with `lastin run`",
                    address.dir.string()));
  }
  return [folder] { return std::make_unique<FolderChannel>(folder); };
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

  [[nodiscard]] std::unique_ptr<Channel> channel() const {
    if (local) return std::make_unique<FolderChannel>(folder);
    return std::make_unique<SocketChannel>(collectors, key);
  }
};

Recording::Recording(const StoreAddress& address, const std::filesystem::path& program)
    : state_(std::make_unique<State>()) {
  State& state = *state_;
  if (address.collectors.empty()) {
    state.folder = {std::filesystem::absolute(address.dir.empty() ? "." : address.dir)};
    state.collectors = state.local.emplace(state.folder, program).addresses();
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
const std::filesystem::path& Recording::key_file() const { return state_->key_file; }

void Recording::check_name(const std::string& name) {
  refuse_taken_name(*state_->channel(), name, std::nullopt, kStartLimit);
}

void Recording::begin(const RunInfo& run) {
  refuse_taken_name(*state_->channel(), run.name, run.id, kStartLimit);
  SocketChannel sockets(state_->collectors, state_->key);
  publish(sockets, {run}, state_->local ? kLocalStartLimit : kStartLimit);
}

void Recording::leave_note(const RunInfo& run, const std::string& how) try {
  publish(*state_->channel(), {run, how}, kNoteLimit);
} catch (const std::exception&) {
  // Without the note, readers say that the run's roots are silent.
}

}  // namespace lastin
