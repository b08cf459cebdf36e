#include "store/reader/job_store.h"

#include "store/collector/replica_index.h"
#include "store/log/channel.h"
#include "store/reader/folder_channel.h"

namespace lastin {

JobStore::View& JobStore::refreshed(Slot slot) {
  View& view = views_[raw(slot)];
  bool changed = true;
  try {
    if (view.disk && view.problem.empty()) {
      changed = view.disk->refresh();
    } else {
      view.disk = std::make_unique<AppendDisk>(folder_.disk(slot), Disk::Access::read);
      view.problem.clear();
    }
    if (view.host.empty()) view.host = Archive(*view.disk).identity().value_or(Identity{}).host;
  } catch (const DiskFailure& failure) {
    view.disk = std::make_unique<AppendDisk>();
    view.problem = failure.what();
  }
  if (auto additions = folder_.additions(slot); changed || additions != view.additions) {
    view.additions = std::move(additions);
    take_additions(view, slot);
  }
  return view;
}

// Entries have one author and never change, so it does not matter who else has stored them.
void JobStore::take_additions(View& view, Slot slot) {
  view.disk->roll_back();
  std::vector<Parcel> parcels;
  for (const std::filesystem::path& file : view.additions) {
    std::optional<std::vector<Parcel>> added = JobFolder::read_addition(file);
    if (added) std::ranges::move(*added, std::back_inserter(parcels));
    if (!added) view.problem = file.string() + " is damaged";
  }
  if (parcels.empty()) return;
  std::ranges::sort(parcels, {}, [](const Parcel& parcel) {
    return parcel.entries.empty() ? Generation{} : parcel.entries.front().first;
  });
  ReplicaIndex index(*view.disk, slot);
  if (manifest_) index.stage(manifest_->run);
  for (const Parcel& parcel : parcels) index.stage(parcel.log, parcel.entries);
  index.put_staged();
}

std::uint64_t JobStore::twins() {
  if (manifest_) return manifest_->twins;
  const auto host = [&](int slot) { return refreshed(static_cast<Slot>(slot)).host; };
  return !host(1).empty() && host(1) == host(2) && host(0) != host(1) ? kTwinSlots : 0;
}

Reply JobStore::query(Slot slot, const Request& request) {
  // Before the disk, so that a note that the run is over does not come without its last entries.
  if (std::optional<Manifest> manifest = folder_.manifest()) manifest_ = std::move(manifest);
  if (manifest_ && manifest_->run.deleted)
    return {disk_state(slot, true, ""), "", {manifest_->run}};
  View& view = refreshed(slot);
  Reply reply = answer(Archive(*view.disk), request);
  view.damaged = view.damaged || reply.shows_damage();
  if (reply.problem.empty()) reply.problem = view.problem;
  reply.state = disk_state(slot, view.problem.empty(), view.host);
  reply.state.twins = twins();
  if (!manifest_) return reply;
  if (reply.runs.empty()) reply.runs.push_back(manifest_->run);
  reply.runs[0].merge(manifest_->run);
  return reply;
}

Reply JobStore::write(Slot slot, const Write& write) {
  for (const RunFacts& run : write.runs) {
    const std::optional<Manifest> stored = folder_.manifest();
    Manifest manifest = stored.value_or(Manifest{run});
    if (manifest.run.merge(run) || !stored) folder_.put(manifest);
    if (manifest.run.deleted) folder_.empty();
  }
  Read extents;
  for (const Parcel& parcel : write.parcels) extents.ranges.push_back({parcel.log.id});
  const Reply before = query(slot, extents);
  const auto is_new = [&](const Parcel& parcel) {
    const Slice* held = before.find(parcel.log.id);
    return held == nullptr ||
           (!parcel.entries.empty() && parcel.entries.back().end() > held->extent.end);
  };
  const bool deleted = manifest_ && manifest_->run.deleted;
  if (!deleted && std::ranges::any_of(write.parcels, is_new)) folder_.add(slot, write.parcels);
  Reply reply = query(slot, extents);
  reply.problem.clear();  // What is wrong with the collector's file has not touched this write.
  return reply;
}

bool JobStore::may_have_lost_a_copy() {
  return std::ranges::any_of(
      views_, [](const View& view) { return view.damaged || !view.problem.empty(); });
}

}  // namespace lastin
