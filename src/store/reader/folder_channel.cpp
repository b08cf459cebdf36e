#include "store/reader/folder_channel.h"

#include <sys/file.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "net/address.h"
#include "net/key.h"
#include "store/collector/collector.h"

namespace lastin {

CollectorState disk_state(Slot slot, bool present, std::string host) {
  return {slot, std::vector<Incarnation>(kReplicas), true, present ? (1U << kReplicas) - 1 : 0U,
          std::move(host)};
}

std::string FolderChannel::name(Slot slot) const { return folder_.collector(slot).string(); }

bool FolderChannel::busy(Slot slot) const {
  return std::ranges::count(ready_, slot, &Outcome::slot) > 0 || (sockets_ && sockets_->busy(slot));
}

bool FolderChannel::running(Slot slot) const {
  return !lock_path(folder_.collector(slot), LOCK_SH | LOCK_NB) && errno == EWOULDBLOCK;
}

// A launcher that ends at once may leave some of its three disks unmade.
bool FolderChannel::any_disk_was_used() const try {
  return std::ranges::any_of(all_slots(kReplicas), [&](Slot slot) {
    if (!SqliteDisk::exists_in(folder_.collector(slot))) return false;
    bool used = false;
    DiskSnapshot(folder_.collector(slot)).read([&](Disk& disk) {
      const Scan<RunFacts> runs = Archive(disk).runs();
      used = runs.damaged || !runs.items.empty() || Archive(disk).has_loss_mark();
    });
    return used;
  });
} catch (const DiskFailure&) {
  return true;
}

Outcome FolderChannel::read_disk(Slot slot, const Request& query) try {
  std::optional<DiskSnapshot>& view = views_[raw(slot)];
  if (!SqliteDisk::exists_in(folder_.collector(slot))) {
    view.reset();
    return {slot, Reply{disk_state(slot, !any_disk_was_used(), "")}};
  }
  if (!view) view.emplace(folder_.collector(slot));
  Reply reply;
  view->read([&](Disk& disk) {
    Archive archive(disk);
    const std::string host = archive.identity().value_or(Identity{}).host;
    reply = answer(archive, query);
    reply.state = disk_state(slot, true, host);
    reply.state.may_be_old = true;
    if (reply.problem.empty() && archive.has_loss_mark()) reply.problem = kLostRows;
  });
  return {slot, std::move(reply)};
} catch (const DiskCorrupt& damage) {
  return {slot, Reply{disk_state(slot, false, ""), damage.what()}};
} catch (const DiskFailure& failure) {
  return {slot, {}, failure.what()};
}

std::optional<Reply> FolderChannel::write_disk(Slot slot, const Request& write) {
  const std::filesystem::path dir = folder_.collector(slot);
  folder_.prepare_to_write(slot);
  const Fd lock = lock_path(dir, LOCK_EX | LOCK_NB);
  if (!lock) return std::nullopt;
  SqliteDisk disk(dir, SqliteDisk::Access::write);
  const Identity self =
      Archive(disk).identity().value_or(Identity{kFormatVersion, slot, kReplicas, host_name()});
  Collector collector(disk, self, Incarnation{}, now());
  Reply reply = collector.serve({&write, 1}, now())[0];
  // After each failure it erases in smaller steps, which need less room.
  for (int tries = 6; tries > 0; --tries) {
    collector.defer_maintenance({});
    if (collector.has_failed_maintenance()) collector.maintain(SocketChannel::steady_now);
    while (collector.has_maintenance()) collector.maintain(SocketChannel::steady_now);
  }
  reply.state = disk_state(slot, true, self.host);
  return reply;
}

void FolderChannel::forward(Slot slot, const Request& request) {
  std::vector<std::string> addresses = folder_.addresses();
  if (addresses != addresses_ || !sockets_) {
    check_collectors(addresses);
    for (const Slot other : all_slots(kReplicas)) {
      if (sockets_ && sockets_->busy(other)) ready_.push_back({other, {}, "it has moved"});
    }
    sockets_.reset();
    sockets_ = std::make_unique<SocketChannel>(addresses, read_key_file(folder_.key_file()));
    addresses_ = std::move(addresses);
  }
  sockets_->send(slot, request);
}

void FolderChannel::send(Slot slot, const Request& request) {
  Outcome outcome{slot};
  try {
    folder_.refuse_if_used_elsewhere();
  } catch (const BadInput& refusal) {
    views_[raw(slot)].reset();
    return ready_.push_back({slot, {}, refusal.what()});
  }
  if (is_query(request)) outcome = read_disk(slot, request);
  try {
    if (std::holds_alternative<Write>(request)) outcome.reply = write_disk(slot, request);
    // Damage is shown to the collector too, so that it repairs it.
    if ((!outcome.reply || (is_query(request) && outcome.reply->shows_damage())) && running(slot)) {
      from_disk_[raw(slot)] = outcome.reply;
      return forward(slot, request);
    }
    if (!outcome.reply && outcome.error.empty())
      outcome.error = folder_.has_launcher() ? "it is not running, though a run is" : kNotRunning;
  } catch (const std::runtime_error& failure) {
    outcome.error = failure.what();
  }
  ready_.push_back(std::move(outcome));
}

std::vector<Outcome> FolderChannel::wait(LocalTime deadline) {
  if (!ready_.empty()) deadline = {};
  if (sockets_) {
    for (Outcome& outcome : sockets_->wait(deadline)) {
      // It may have stopped answering just because it is repairing that damage.
      if (!outcome.reply) outcome.reply = std::move(from_disk_[raw(outcome.slot)]);
      if (outcome.reply) outcome = {outcome.slot, std::move(outcome.reply)};
      ready_.push_back(std::move(outcome));
    }
  } else {
    std::this_thread::sleep_for(std::chrono::nanoseconds(deadline - now()));
  }
  return std::exchange(ready_, {});
}

}  // namespace lastin
