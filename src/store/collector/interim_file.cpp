#include "store/collector/interim_file.h"

#include <unistd.h>

#include <utility>

#include "os/small_file.h"
#include "store/collector/archive.h"
#include "store/collector/rows.h"

namespace lastin {
namespace {

// A new name is dear on a shared file system.
constexpr std::size_t kLeastReplacedBytes = 256U << 10;

// Readers use ops only once there are newer sums, which come every few seconds.
bool is_worth_a_sync(const Parcel& parcel) {
  return std::ranges::any_of(parcel.entries, [](const Entry& entry) {
    return entry.bytes.empty() || kind_of_interim(entry.first - kFirstInterim) == InterimKind::sums;
  });
}

std::vector<Row> all_interim_rows(Disk& disk) {
  const std::string table = rows::key(rows::kInterim);
  return disk.scan(table, rows::past(table));
}

}  // namespace

InterimFile::~InterimFile() {
  if (disk_ && all_live_bytes_ == 0) unlink(folder_.interim(slot_).c_str());
}

void InterimFile::take_from(Request& request) {
  auto* const write = std::get_if<Write>(&request);
  if (write == nullptr) return;
  std::vector<Parcel>& parcels = write->parcels;
  if (!parcels.empty() && is_interim(parcels.back())) {
    taken_.push_back(std::move(parcels.back()));
    parcels.pop_back();
  }
}

void InterimFile::store() try {
  if (std::ranges::none_of(taken_, is_worth_a_sync)) return;
  const std::vector<Parcel> parcels = std::exchange(taken_, {});
  if (!disk_) open();
  for (const Parcel& parcel : parcels) {
    Archive(*disk_).put_interim(parcel);
    for (const Entry& entry : parcel.entries) {
      all_live_bytes_ += entry.bytes.size();
      all_live_bytes_ -= std::exchange(live_bytes_[entry.first], entry.bytes.size());
    }
  }
  if (disk_->size_bytes() > 2 * all_live_bytes_ + kLeastReplacedBytes)
    return replace(all_interim_rows(*disk_));
  disk_->commit();
} catch (const std::runtime_error&) {
  disk_.reset();
}

void InterimFile::open() {
  const std::filesystem::path file = folder_.interim(slot_);
  live_bytes_.clear();
  all_live_bytes_ = 0;
  if (!std::filesystem::exists(file)) return replace({});
  try {
    disk_ = std::make_unique<AppendDisk>(file, Disk::Access::write);
  } catch (const DiskCorrupt&) {
    return replace({});
  }
  for (const Row& row : all_interim_rows(*disk_))
    all_live_bytes_ += live_bytes_[Generation{rows::word(row.key, 2)}] = row.value.size();
}

void InterimFile::replace(const std::vector<Row>& rows) {
  const std::filesystem::path file = folder_.interim(slot_);
  const std::filesystem::path draft = std::filesystem::path(file) += ".draft";
  std::filesystem::remove(draft);
  checked(folder_.create(draft).get(), "open");
  try {
    disk_ = std::make_unique<AppendDisk>(draft, Disk::Access::write);
    for (const Row& row : rows) disk_->put(row.key, row.value);
    disk_->commit();
    disk_->rename(file);
  } catch (const std::runtime_error&) {
    unlink(draft.c_str());
    throw;
  }
  sync_names(file);
}

std::vector<Entry> InterimFile::read(const JobFolder& folder, Slot slot,
                                     const ReadRange& range) try {
  AppendDisk disk(folder.interim(slot), Disk::Access::read);
  return Archive(disk).interim(range);
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace lastin
