#include "store/log/job_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <chrono>

#include "net/address.h"
#include "net/sodium.h"
#include "os/small_file.h"
#include "store/log/channel.h"
#include "store/log/checksum.h"
#include "store/log/codec.h"
#include "store/log/renewal_watch.h"

namespace lastin {

// What follows a collector's status in its file. Version 0.1 neither writes nor reads it.
struct Whereabouts {
  Nanos ended_at_unix_ns = 0;
  // Of a collector that holds its lock: where that is sure to be seen. It may be seen elsewhere.
  std::string host;
  std::string boot;
  std::uint64_t device = 0;
};
auto fields(codec::Is<Whereabouts> auto& v) {
  return std::tie(v.ended_at_unix_ns, v.host, v.boot, v.device);
}
auto fields(codec::Is<ProcessMark> auto& v) {
  return std::tie(v.host, v.boot, v.pid_space, v.time_space, v.pid, v.started_ticks);
}
auto fields(codec::Is<JobProcesses> auto& v) { return std::tie(v.collector, v.starter); }
auto fields(codec::Is<Manifest> auto& v) { return std::tie(v.run, v.twins); }

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolderPrefix = "job-";
constexpr std::string_view kManifestFile = "run";
constexpr std::string_view kSpareManifestFile = "spare-run";
constexpr std::string_view kAddition = "added";
constexpr std::string_view kRecoveredFile = "recovered";
constexpr std::string_view kStatus = "status";
// It stands in the status file's place before the collector starts, and after it has ended.
constexpr std::string_view kFootprint = "size";
// Slurm and Kerberos ask as much of a cluster's clocks.
constexpr Nanos kMostClockError = 300 * kSecond;
constexpr std::string_view kWhereabouts = "whereabouts";
constexpr std::string_view kProcesses = "processes";
constexpr std::string_view kHeir = "heir";
// Past the file's content, which some file systems would refuse to others.
constexpr off_t kLockedByte = 1 << 30;

std::string file_of(Slot slot, std::string_view kind) {
  return fmt::format("collector-{}.{}", raw(slot), kind);
}

std::vector<fs::path> named_from(const fs::path& dir, std::string_view prefix) {
  std::vector<fs::path> found;
  std::error_code failure;
  const fs::directory_iterator entries(dir, failure);
  if (failure && failure != std::errc::no_such_file_or_directory &&
      failure != std::errc::not_a_directory) {
    throw std::system_error(failure, "cannot read " + dir.string());
  }
  for (const auto& entry : entries) {
    if (entry.path().filename().string().starts_with(prefix)) found.push_back(entry.path());
  }
  std::ranges::sort(found);
  return found;
}

// A shared file system may list a new file a moment before it can be opened.
bool is_on_its_way(const fs::path& listed) {
  return access(listed.c_str(), F_OK) != 0 && errno == ENOENT;
}

Fd open_to_write(const fs::path& path) { return open_in_shared_folder(path, O_WRONLY); }

// Unlike put_file(), it outlasts a loss of power, and whoever may read the store may read it.
void put_durably(const fs::path& path, std::string_view bytes) {
  const fs::path draft = path.parent_path() / fmt::format("draft-{:x}", random_value<unsigned>());
  const std::string what = "cannot write in " + path.parent_path().string();
  const Fd file = JobFolder{path.parent_path()}.create(draft);
  checked(file.get(), what.c_str());
  try {
    write_all(file, bytes, what.c_str());
    checked(fsync(file.get()), what.c_str());
    fs::rename(draft, path);
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
  sync_names(path);
}

// For a full disk: a file's last block mostly has room. A reader may meet the write half-way.
void put_in_place(const fs::path& path, std::string_view bytes) {
  const std::string what = "cannot write " + path.string();
  const auto size = static_cast<off_t>(bytes.size());
  const Fd file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  // First, so that a lack of room leaves the file as it was.
  if (const int error = file ? posix_fallocate(file.get(), 0, size) : ENOSPC; error != 0) {
    throw std::system_error(error, std::generic_category(), what);
  }
  write_all(file, bytes, what.c_str());
  checked(ftruncate(file.get(), size), what.c_str());
  checked(fsync(file.get()), what.c_str());
}

struct Shown {
  Nanos at_unix_ns = 0;  // Zero once the collector has ended.
  Reply inspection;
  Whereabouts whereabouts;
  JobProcesses processes;
  [[nodiscard]] Nanos age_ns() const { return unix_now_ns() - std::max<Nanos>(at_unix_ns, 0); }
};

// In place, which spares the file system's metadata server a new name each second.
void show(const fs::path& dir, const Shown& shown) {
  ByteWriter content;
  content.fixed(shown.at_unix_ns);
  content.bytes(encode(shown.inspection));
  ByteWriter out;
  out.text(with_checksum(kStatus, content.view()));
  out.text(with_checksum(kWhereabouts, codec::encode(shown.whereabouts)));
  out.text(with_checksum(kProcesses, codec::encode(shown.processes)));
  out.text(with_checksum(kHeir, codec::encode(shown.processes.heir)));
  const Fd file = open_to_write(dir / file_of(shown.inspection.state.slot, kStatus));
  // If this fails, readers say that the collector has stopped.
  [[maybe_unused]] const ssize_t written = write(file.get(), out.view().data(), out.size());
}

template <class Part>
Part next_part(ByteReader& file, std::string_view name) try {
  return codec::decode<Part>(without_checksum(name, file.text()).value_or(""));
} catch (const Malformed&) {
  return {};
}

Whereabouts whereabouts_of(const Fd& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return {};
  return {0, host_name(), boot_id(), status.st_dev};
}

Fate fate_by_lock(const fs::path& status, const Whereabouts& holder) {
  const Fd file(open(status.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_RDLCK, .l_start = kLockedByte, .l_len = 1};
  if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0) return Fate::unknown;
  if (lock.l_type != F_UNLCK) return Fate::alive;
  if (holder.boot.empty()) return Fate::unknown;
  // Some file systems keep each machine's locks, or each mount's, to itself.
  const Whereabouts here = whereabouts_of(file);
  const bool sure =
      here.boot == holder.boot ? here.device == holder.device : here.host == holder.host;
  return sure ? Fate::gone : Fate::unknown;
}

Fate fate_of_collector(const fs::path& status, const Shown& shown) {
  const Fate by_lock = fate_by_lock(status, shown.whereabouts);
  return by_lock != Fate::unknown ? by_lock : shown.processes.collector.fate();
}

Fd open_to_lock(const fs::path& store) {
  return Fd(open(store.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

struct flock presence_lock(const fs::path& job, short type) {
  const auto byte = static_cast<off_t>(hash_name(job.filename().string()) / 2);
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

bool has_presence(const fs::path& dir) {
  std::error_code gone;
  const fs::path job = fs::canonical(dir, gone);
  struct flock lock = presence_lock(job, F_WRLCK);
  return fcntl(open_to_lock(job.parent_path()).get(), F_OFD_GETLK, &lock) == 0 &&
         lock.l_type != F_UNLCK;
}

// Of whichever holder of the collector's lifeline lasts longest.
Fate fate_of_holders(const fs::path& dir, const JobProcesses& named) {
  const Fate first = named.starter.fate();
  if (first != Fate::gone || named.heir.pid == 0) return first;
  // In this order, since the heir may start a keeper and leave.
  const Fate heir = named.heir.fate();
  return has_presence(dir) ? Fate::alive : heir;
}

// Wherever the file has been cut, or whatever has been added to it.
std::string_view leading_manifest(std::string_view stored) try {
  ByteReader in(stored);
  in.bytes(with_checksum(kManifestFile, "").size());
  Manifest unchecked;
  codec::get(in, unchecked);
  return stored.substr(0, stored.size() - in.rest().size());
} catch (const Malformed&) {
  return {};
}

std::optional<Manifest> manifest_in(const fs::path& path) {
  const std::string file = read_file_if_present(path).value_or("");
  const std::string_view stored = file;
  const std::string_view first = stored.substr(0, stored.size() / 2);
  const std::string_view second = stored.substr(first.size());
  // Version 0.1 wrote it once.
  for (const std::string_view copy : {first, second, leading_manifest(stored)}) {
    const auto bytes = without_checksum(kManifestFile, copy);
    if (!bytes) continue;
    auto manifest = codec::decode<Manifest>(*bytes);
    manifest.damaged = copy != stored && first != second;
    return manifest;
  }
  return std::nullopt;
}

// A file that is still empty gives the time 1, and no health.
std::optional<Shown> shown_in(const fs::path& file) {
  // A read may meet a write half-way.
  for (int tries = 3; tries > 0; --tries) {
    const std::optional<std::string> stored = read_file_if_present(file);
    if (!stored) break;
    if (stored->empty()) return Shown{1};
    try {
      ByteReader whole(*stored);
      ByteReader in(without_checksum(kStatus, whole.text()).value_or(""));
      Shown shown{in.fixed<Nanos>(), decode_reply(in.rest()),
                  next_part<Whereabouts>(whole, kWhereabouts),
                  next_part<JobProcesses>(whole, kProcesses)};
      shown.processes.heir = next_part<ProcessMark>(whole, kHeir);
      return shown;
    } catch (const Malformed&) {
      continue;
    }
  }
  return std::nullopt;
}

bool may_run_elsewhere(const JobFolder& job, const Shown& shown) {
  if (shown.age_ns() > kStatusLife + kMostClockError) return false;
  const std::string& boot = shown.processes.collector.boot;
  return !boot.empty() && boot != boot_id() && !job.manifest().value_or(Manifest{}).run.note;
}

RenewalWatch::Stamps recent_foreign_stamps(const fs::path& store) {
  RenewalWatch::Stamps stamps;
  for (const JobFolder& job : JobFolder::all_in(store)) {
    for (const Slot slot : all_slots(kReplicas)) {
      try {
        const fs::path file = job.dir / file_of(slot, kStatus);
        const std::optional<Shown> shown = shown_in(file);
        if (shown && may_run_elsewhere(job, *shown)) stamps[file] = shown->at_unix_ns;
      } catch (const std::system_error&) {
        break;  // Questions about that job report it.
      }
    }
  }
  return stamps;
}

bool is_fresh(const JobFolder& job, Slot slot, const Shown& shown) {
  static RenewalWatch watch;  // Clocks are the process's affair, and no one reader's.
  if (shown.age_ns() <= kStatusLife) return true;
  if (!may_run_elsewhere(job, shown)) return false;
  return watch.is_renewed(job.dir / file_of(slot, kStatus), shown.at_unix_ns,
                          [&] { return recent_foreign_stamps(job.dir.parent_path()); });
}

// Zero if no collector has shown anything.
Nanos last_sign_unix_ns(const fs::path& dir) {
  Nanos latest = 0;
  for (const Slot slot : all_slots(kReplicas)) {
    for (const std::string_view kind : {kStatus, kFootprint}) {
      const std::optional<Shown> shown = shown_in(dir / file_of(slot, kind));
      if (shown && shown->inspection.health)
        latest = std::max({latest, shown->at_unix_ns, shown->whereabouts.ended_at_unix_ns});
    }
  }
  return latest;
}

// For a job whose statuses were never written, or were lost with the power.
Nanos last_write_unix_ns(const fs::path& dir) {
  Nanos latest = 0;
  for (const fs::path& file : named_from(dir, "collector-")) {
    if (struct stat status{}; stat(file.c_str(), &status) == 0)
      latest = std::max<Nanos>(latest, status.st_mtim.tv_sec * kSecond + status.st_mtim.tv_nsec);
  }
  return latest;
}

}  // namespace

JobFolder JobFolder::of(const fs::path& store, RunId run) {
  return {store / fmt::format("{}{}", kFolderPrefix, to_hex(run))};
}

std::vector<JobFolder> JobFolder::all_in(const fs::path& store) {
  std::vector<JobFolder> all;
  for (fs::path& path : named_from(store, kFolderPrefix)) {
    // The user may keep other things here, such as job-1234.out.
    const std::string id = path.filename().string().substr(kFolderPrefix.size());
    if (id.size() == to_hex({}).size() && id.find_first_not_of("0123456789abcdef") == id.npos) {
      all.push_back({std::move(path)});
    }
  }
  return all;
}

bool JobFolder::exists() const {
  look_afresh(dir);
  return access(dir.c_str(), F_OK) == 0 || (errno != ENOENT && errno != ENOTDIR);
}

void JobFolder::make(const Manifest& manifest) const {
  fs::create_directories(dir);
  for (const Slot slot : all_slots(kReplicas)) {
    checked(open_to_write(dir / file_of(slot, kFootprint)).get(), "open");
    checked(open_to_write(disk(slot)).get(), "open");
  }
  put(manifest);
}

fs::path JobFolder::manifest_file() const { return dir / kManifestFile; }

std::optional<Manifest> JobFolder::manifest() const {
  if (std::optional<Manifest> manifest = manifest_in(manifest_file())) return manifest;
  std::optional<Manifest> spare = manifest_in(dir / kSpareManifestFile);
  if (spare) spare->damaged = true;
  return spare;
}

// Twice, and in a spare file too, since no collector's file has the note.
void JobFolder::put(const Manifest& manifest) const {
  const std::string copy = with_checksum(kManifestFile, codec::encode(manifest));
  try {
    put_durably(manifest_file(), copy + copy);
  } catch (const std::system_error& failure) {
    if (!is_lack_of_room(failure)) throw;
    if (manifest.run.deleted && fs::hard_link_count(manifest_file()) > 1)
      throw std::system_error(failure.code(), "cannot delete it and spare its copy of hard links");
    put_in_place(manifest_file(), copy + copy);
  }
  try {
    if (manifest.run.note && !manifest.run.deleted) put_durably(dir / kSpareManifestFile, copy);
  } catch (const std::system_error& failure) {
    if (!is_lack_of_room(failure)) throw;
  }
}

Fd JobFolder::create(const fs::path& file) const {
  Fd made(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  struct stat model {};
  if (!made || stat(manifest_file().c_str(), &model) != 0) return made;
  // Only root may give a file away, and not every file system has owners and modes.
  std::ignore = fchown(made.get(), static_cast<uid_t>(-1), model.st_gid);
  std::ignore = fchown(made.get(), model.st_uid, static_cast<gid_t>(-1));
  fchmod(made.get(), (model.st_mode & 0666) | S_IRUSR | S_IWUSR);
  return made;
}

void JobFolder::empty() const {
  for (const fs::path& path : named_from(dir, "")) {
    if (path.filename() != kManifestFile) fs::remove(path);
  }
}

fs::path JobFolder::disk(Slot slot) const { return dir / file_of(slot, "rows"); }

fs::path JobFolder::interim(Slot slot) const { return dir / file_of(slot, "interim"); }

// Named by its content, so that readers who make the same copy leave one file.
void JobFolder::add(Slot slot, const std::vector<Parcel>& parcels) const {
  const std::string bytes = encode(Write{{}, parcels});
  put_durably(dir / fmt::format("{}-{:016x}", file_of(slot, kAddition), hash_name(bytes)),
              with_checksum(kAddition, bytes));
}

std::vector<fs::path> JobFolder::additions(Slot slot) const {
  std::vector<fs::path> files = named_from(dir, file_of(slot, kAddition));
  std::erase_if(files, is_on_its_way);
  return files;
}

std::optional<std::vector<Parcel>> JobFolder::read_addition(const fs::path& file) {
  const std::string stored = read_file_if_present(file).value_or("");
  const auto bytes = without_checksum(kAddition, stored);
  if (!bytes) return std::nullopt;
  Request request = decode_request(*bytes);
  Write* const write = std::get_if<Write>(&request);
  return write != nullptr ? std::optional(std::move(write->parcels)) : std::nullopt;
}

JobPresence::JobPresence(const fs::path& store) : store_(open_to_lock(store)) {}

void JobPresence::show(RunId run) const {
  struct flock lock = presence_lock(JobFolder::of({}, run).dir, F_RDLCK);
  fcntl(store_.get(), F_OFD_SETLK, &lock);
}

void JobFolder::show_status(const Reply& inspection, const Fd& lock,
                            const JobProcesses& processes) const {
  show(dir, {unix_now_ns(), inspection, whereabouts_of(lock), processes});
}

Fd JobFolder::lock_status(Slot slot) const {
  Fd file = open_to_write(dir / file_of(slot, kStatus));
  struct flock lock = {.l_type = F_WRLCK, .l_start = kLockedByte, .l_len = 1};
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0 ? std::move(file) : Fd();
}

void JobFolder::remove_footprint(Slot slot) const {
  unlink((dir / file_of(slot, kFootprint)).c_str());
}

void JobFolder::leave_footprint(Slot slot, std::uint64_t bytes, std::uint64_t logs,
                                bool just_ended) const {
  const fs::path status = dir / file_of(slot, kStatus);
  // Not beside the manifest of a run that has been deleted meanwhile.
  if (access(disk(slot).c_str(), F_OK) != 0 && access(status.c_str(), F_OK) != 0) return;
  std::ignore = create(status);
  show(dir, {0,
             {.state = {slot, std::vector<Incarnation>(kReplicas)},
              .health = Health{.logs = logs, .disk_bytes = bytes}},
             {just_ended ? unix_now_ns() : 0}});
  if (rename(status.c_str(), (dir / file_of(slot, kFootprint)).c_str()) != 0)
    unlink(status.c_str());
}

std::optional<Footprint> JobFolder::footprint(Slot slot) const {
  std::optional<Shown> shown;
  // Either may be taking the other's place.
  for (const std::string_view kind : {kStatus, kFootprint, kStatus}) {
    if (!shown) shown = shown_in(dir / file_of(slot, kind));
  }
  using Life = Footprint::Life;
  if (!shown) {
    const bool coming = std::ranges::any_of(named_from(dir, file_of(slot, "")), is_on_its_way);
    return coming ? std::optional(Footprint{Life::running}) : std::nullopt;
  }
  if (shown->at_unix_ns != 0 && !is_fresh(*this, slot, *shown)) {
    // A copy that is brought up to date keeps the status that the original has lost.
    std::optional<Shown> last = shown_in(dir / file_of(slot, kFootprint));
    if (last && last->at_unix_ns == 0) shown = std::move(last);
  }
  const Life life = is_fresh(*this, slot, *shown) ? Life::running
                    : shown->at_unix_ns == 0      ? Life::ended
                                                  : Life::killed;
  const Health health = shown->inspection.health.value_or(Health{});
  Footprint found{life, health.disk_bytes, health.logs};
  if (life == Life::killed && shown->processes.collector.host.empty())
    found.generations = health.generations_stored;
  return found;
}

std::optional<Reply> JobFolder::status(Slot slot) const {
  std::optional<Shown> shown = shown_in(dir / file_of(slot, kStatus));
  return shown && is_fresh(*this, slot, *shown) ? std::optional(std::move(shown->inspection))
                                                : std::nullopt;
}

bool JobFolder::is_running() const {
  return std::ranges::any_of(all_slots(kReplicas),
                             [&](Slot slot) { return status(slot).has_value(); });
}

bool JobFolder::is_there(Slot slot) const {
  const fs::path file = dir / file_of(slot, kStatus);
  const std::optional<Shown> shown = shown_in(file);
  return shown && fate_of_collector(file, *shown) == Fate::alive;
}

Nanos JobFolder::shown_at_unix_ns(Slot slot) const {
  return shown_in(dir / file_of(slot, kStatus)).value_or(Shown{}).at_unix_ns;
}

bool JobFolder::is_deserted() const {
  return std::ranges::all_of(all_slots(kReplicas), [&](Slot slot) {
    const fs::path file = dir / file_of(slot, kStatus);
    if (const std::optional<Shown> shown = shown_in(file)) {
      return !is_fresh(*this, slot, *shown) && fate_of_collector(file, *shown) == Fate::gone &&
             fate_of_holders(dir, shown->processes) == Fate::gone;
    }
    const std::optional<Shown> last = shown_in(dir / file_of(slot, kFootprint));
    return last && last->at_unix_ns == 0 &&
           last->whereabouts.ended_at_unix_ns < unix_now_ns() - kStatusLife;
  });
}

Fate JobFolder::fate() const {
  bool sign_of_end = false;
  bool out_of_sight = false;
  for (const Slot slot : all_slots(kReplicas)) {
    const fs::path file = dir / file_of(slot, kStatus);
    const std::optional<Shown> shown = shown_in(file);
    if (!shown || shown->processes.collector.host.empty()) {
      // A collector ends only once its job has let it go.
      const std::optional<Footprint> last = footprint(slot);
      sign_of_end |= last && last->life == Footprint::Life::ended;
      // One that has shown nothing may not have started yet, or may have found no room.
      const bool is_of_first_version =
          shown ? shown->inspection.health.has_value() : !last && !fs::exists(file);
      out_of_sight |= !is_of_first_version;
      if (is_there(slot)) return Fate::alive;
      continue;
    }
    const Fate collector = fate_of_collector(file, *shown);
    if (collector == Fate::alive || fate_of_holders(dir, shown->processes) == Fate::alive)
      return Fate::alive;
    (collector == Fate::gone ? sign_of_end : out_of_sight) = true;
  }
  return out_of_sight && !sign_of_end ? Fate::unknown : Fate::gone;
}

std::optional<Nanos> JobFolder::silent_ns() const {
  if (is_running()) return std::nullopt;
  Nanos last = last_sign_unix_ns(dir);
  if (last == 0) last = last_write_unix_ns(dir);
  const Nanos age_ns = unix_now_ns() - last;
  if (last == 0 || age_ns < kStatusLife || fate() == Fate::alive) return std::nullopt;
  return age_ns;
}

bool JobFolder::was_killed_with_the_rest(Slot slot) const {
  const std::optional<Shown> shown = shown_in(dir / file_of(slot, kStatus));
  return shown && !is_fresh(*this, slot, *shown) &&
         shown->at_unix_ns >= last_sign_unix_ns(dir) - 2 * kSecond;
}

void JobFolder::mark_recovered() const {
  if (create(dir / kRecoveredFile)) sync_names(dir / kRecoveredFile);
}

bool JobFolder::was_recovered() const { return fs::exists(dir / kRecoveredFile); }

}  // namespace lastin
