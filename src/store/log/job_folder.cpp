#include "store/log/job_folder.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <chrono>

#include "net/small_file.h"
#include "net/sodium.h"
#include "store/log/channel.h"
#include "store/log/checksum.h"
#include "store/log/codec.h"

namespace lastin {

auto fields(codec::Is<Manifest> auto& v) { return std::tie(v.run, v.twins); }

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolderPrefix = "job-";
constexpr std::string_view kManifestFile = "run";
constexpr std::string_view kAddition = "added";
constexpr std::string_view kStatus = "status";
// It allows for a slow file system, and for the hosts' clocks to differ a little.
constexpr Nanos kStatusLife = 4 * kSecond;

std::string file_of(Slot slot, std::string_view kind) {
  return fmt::format("collector-{}.{}", raw(slot), kind);
}

std::vector<fs::path> named_from(const fs::path& dir, std::string_view prefix) {
  std::vector<fs::path> found;
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(dir, unreadable)) {
    if (entry.path().filename().string().starts_with(prefix)) found.push_back(entry.path());
  }
  std::ranges::sort(found);
  return found;
}

Fd open_to_write(const fs::path& path) {
  return Fd(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
}

// Unlike put_file(), it outlasts a loss of power, and whoever may read the store may read it.
void put_durably(const fs::path& path, std::string_view kind, std::string_view bytes) {
  const fs::path draft = path.parent_path() / fmt::format("draft-{:x}", random_value<unsigned>());
  const std::string what = "cannot write in " + path.parent_path().string();
  const Fd file = open_to_write(draft);
  checked(file.get(), what.c_str());
  write_all(file, with_checksum(kind, bytes), what.c_str());
  checked(fsync(file.get()), what.c_str());
  fs::rename(draft, path);
  sync_names(path);
}

Nanos unix_now_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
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
  return access(dir.c_str(), F_OK) == 0;
}

void JobFolder::make(const Manifest& manifest) const {
  fs::create_directories(dir);
  for (const Slot slot : all_slots(kReplicas)) checked(open_to_write(disk(slot)).get(), "open");
  put(manifest);
}

std::optional<Manifest> JobFolder::manifest() const {
  const std::string stored = get_file(dir / kManifestFile);
  const auto bytes = without_checksum(kManifestFile, stored);
  return bytes ? std::optional(codec::decode<Manifest>(*bytes)) : std::nullopt;
}

void JobFolder::put(const Manifest& manifest) const {
  Manifest small = manifest;
  small.run.info.hosts.clear();
  put_durably(dir / kManifestFile, kManifestFile, codec::encode(small));
}

void JobFolder::empty() const {
  for (const fs::path& path : named_from(dir, "")) {
    if (path.filename() != kManifestFile) fs::remove(path);
  }
}

fs::path JobFolder::disk(Slot slot) const { return dir / file_of(slot, "rows"); }

// Named by its content, so that readers who make the same copy leave one file.
void JobFolder::add(Slot slot, const std::vector<Parcel>& parcels) const {
  const std::string bytes = encode(Write{{}, parcels});
  put_durably(dir / fmt::format("{}-{:016x}", file_of(slot, kAddition), hash_name(bytes)),
              kAddition, bytes);
}

std::vector<fs::path> JobFolder::additions(Slot slot) const {
  return named_from(dir, file_of(slot, kAddition));
}

std::optional<std::vector<Parcel>> JobFolder::read_addition(const fs::path& file) {
  const std::string stored = get_file(file);
  const auto bytes = without_checksum(kAddition, stored);
  if (!bytes) return std::nullopt;
  Request request = decode_request(*bytes);
  Write* const write = std::get_if<Write>(&request);
  return write != nullptr ? std::optional(std::move(write->parcels)) : std::nullopt;
}

// In place, which spares the file system's metadata server a new name each second.
void JobFolder::show_status(const Reply& inspection) const {
  ByteWriter shown;
  shown.fixed(unix_now_ns());
  shown.bytes(encode(inspection));
  ByteWriter out;
  out.text(with_checksum(kStatus, shown.view()));
  const Fd file = open_to_write(dir / file_of(inspection.state.slot, kStatus));
  // If this fails, readers say that the collector has stopped.
  [[maybe_unused]] const ssize_t written = write(file.get(), out.view().data(), out.size());
}

void JobFolder::withdraw_status(Slot slot) const { unlink((dir / file_of(slot, kStatus)).c_str()); }

std::optional<Reply> JobFolder::status(Slot slot) const {
  // A read may meet a write half-way.
  for (int tries = 3; tries > 0; --tries) {
    const std::string stored = get_file(dir / file_of(slot, kStatus));
    if (stored.empty()) break;
    try {
      ByteReader in(without_checksum(kStatus, ByteReader(stored).text()).value_or(""));
      if (in.fixed<Nanos>() < unix_now_ns() - kStatusLife) break;
      return decode_reply(in.rest());
    } catch (const Malformed&) {
      continue;
    }
  }
  return std::nullopt;
}

bool JobFolder::is_running() const {
  return std::ranges::any_of(all_slots(kReplicas),
                             [&](Slot slot) { return status(slot).has_value(); });
}

}  // namespace lastin
