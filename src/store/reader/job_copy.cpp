#include "store/reader/job_copy.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <utility>

#include "store/collector/replica_index.h"
#include "store/collector/salvage.h"

namespace lastin {
namespace {

bool was_rebuilt(AppendDisk& file, const Footprint& last) {
  if (!last.generations || file.has_loose_end()) return false;
  const std::vector<Replica> logs = Archive(file).replicas().items;
  std::uint64_t held = 0;
  for (const Replica& log : logs) held += log.extent.end - log.log.info.first;
  return logs.size() >= last.logs && held >= *last.generations;
}

}  // namespace

bool JobCopy::refresh(const std::optional<Manifest>& manifest) {
  // Before the file, which by then has all that the footprint tells of.
  footprint_ = folder_.footprint(slot_);
  std::vector<std::filesystem::path> additions = folder_.additions(slot_);
  const bool was_torn = torn_;
  if (!take_rows() && additions == additions_) return torn_ != was_torn;
  additions_ = std::move(additions);
  disk().roll_back();
  if (host_.empty()) host_ = archive().identity().value_or(Identity{}).host;
  take_additions(manifest);
  return true;
}

bool JobCopy::take_rows() {
  const bool was_harmed = !harm_.empty();
  bool changed = true;
  try {
    if (frames_) {
      changed = frames_->refresh();
    } else {
      frames_ = std::make_unique<AppendDisk>(folder_.disk(slot_), Disk::Access::read);
    }
    harm_ = find_harm(changed);
  } catch (const DiskFailure& failure) {
    frames_.reset();
    harm_ = failure.what();
    note_read_error(harm_);
  }
  if (harm_.empty()) return changed || was_harmed;
  return salvage_rows() || !was_harmed;
}

std::string JobCopy::find_harm(bool changed) {
  using Life = Footprint::Life;
  const Footprint last = footprint_.value_or(Footprint{});
  const std::string file = folder_.disk(slot_).string();
  std::uint64_t least_bytes = last.bytes;
  if (frames_->size_bytes() < least_bytes && was_rebuilt(*frames_, last)) least_bytes = 0;
  // Its last status is up to a second older than its last commit.
  if (last.life == Life::killed) least_bytes = std::max(least_bytes, frames_->synced_bytes());
  if (frames_->size_bytes() < least_bytes) {
    return fmt::format("{} is damaged or cut short at byte {} of {}", file, frames_->size_bytes(),
                       least_bytes);
  }
  // A collector that runs may be in a commit, and one that has ended has said where its last was.
  // A full disk, or a loss of power, tears the last commit of all three at once.
  torn_ = last.life == Life::killed && footprint_ && frames_->looks_torn();
  if (last.life == Life::killed && frames_->has_loose_end() && !torn_) {
    return fmt::format("{} is damaged or torn at byte {}", file, frames_->size_bytes());
  }
  Archive whole(*frames_);
  if (changed) catalogue_whole_.reset();
  if (last.life != Life::running && !catalogue_whole_) {
    const Scan<RunFacts> runs = whole.runs();
    const auto lacks_hosts = [&](const RunFacts& run) {
      return whole.has_damaged_hosts(run.info.id);
    };
    catalogue_whole_ =
        !runs.damaged && !whole.replicas().damaged && std::ranges::none_of(runs.items, lacks_hosts);
  }
  if (catalogue_whole_ == false) return fmt::format("the catalogue in {} is damaged", file);
  return whole.has_loss_mark() ? fmt::format("{} was damaged, and may have lost records", file)
                               : "";
}

bool JobCopy::salvage_rows() {
  const std::filesystem::path file = folder_.disk(slot_);
  struct stat status {};
  stat(file.c_str(), &status);
  const std::array<std::int64_t, 4> now{static_cast<std::int64_t>(status.st_ino), status.st_size,
                                        status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  if (std::exchange(salvaged_from_, now) == now && salvaged_) return false;
  try {
    salvaged_ = salvage(file);
  } catch (const DiskFailure& failure) {
    salvaged_ = std::make_unique<AppendDisk>();  // Opening it has failed before, and is reported.
    note_read_error(failure.what());
  }
  return true;
}

void JobCopy::note_read_error(std::string_view failure) {
  if (failure.starts_with(kCannotRead)) read_error_ = failure;
}

std::string JobCopy::read_error() const {
  for (const AppendDisk* disk : {frames_.get(), salvaged_.get()}) {
    if (disk != nullptr && !disk->read_error().empty()) return disk->read_error();
  }
  return read_error_;
}

Archive JobCopy::salvaged_archive() {
  if (harm_.empty()) salvage_rows();
  return Archive(*salvaged_);
}

// Entries have one author and never change, so it does not matter who else has stored them.
void JobCopy::take_additions(const std::optional<Manifest>& manifest) {
  std::vector<Parcel> parcels;
  damaged_additions_.clear();
  harm_to_additions_.clear();
  // If one cannot be read, the next call tries again.
  std::vector<std::filesystem::path> files = std::exchange(additions_, {});
  for (const std::filesystem::path& file : files) {
    if (std::optional<std::vector<Parcel>> added = JobFolder::read_addition(file)) {
      std::ranges::move(*added, std::back_inserter(parcels));
    } else {
      damaged_additions_.push_back(file);
      harm_to_additions_ = file.string() + " is damaged";
    }
  }
  additions_ = std::move(files);
  has_added_entries_ =
      std::ranges::any_of(parcels, [](const Parcel& parcel) { return !parcel.entries.empty(); });
  if (parcels.empty() && harm_.empty()) return;
  std::ranges::sort(parcels, {}, [](const Parcel& parcel) {
    return parcel.entries.empty() ? Generation{} : parcel.entries.front().first;
  });
  // With the mark, a replica goes on over whole entries whose commit has lost the log's row.
  if (!harm_.empty()) archive().set_loss_mark(true);
  ReplicaIndex index(disk(), slot_);
  if (manifest) index.stage(manifest->run);
  for (const auto& [id, replica] : index.replicas()) index.stage(replica.log, {});
  for (const Parcel& parcel : parcels) index.stage(parcel.log, parcel.entries);
  index.put_staged();
}

void JobCopy::close_files() {
  if (frames_) frames_->close_file();
  if (salvaged_) salvaged_->close_file();
}

void JobCopy::presume(const Log& log, const Extent& extent) {
  Replica replica = Replica::empty(log);
  replica.extent = extent;
  archive().put(replica);
}

}  // namespace lastin
