#include "service/folder_channel.h"

#include <sys/file.h>

#include <algorithm>
#include <thread>

#include "net/address.h"
#include "net/key.h"
#include "net/small_file.h"
#include "record/error.h"
#include "store/collector.h"

namespace lastin {
namespace {

// A reader that has all three disks before it needs no incarnations. A disk that is missing
// proves nothing by what it lacks.
Standing standing_of(Slot slot, bool present, std::string host) {
  return {slot, std::vector<Incarnation>(kReplicas), true, present ? (1U << kReplicas) - 1 : 0U,
          std::move(host)};
}

}  // namespace

std::string FolderChannel::name(Slot slot) const { return folder_.collector(slot).string(); }

bool FolderChannel::busy(Slot slot) const {
  return std::ranges::count(ready_, slot, &Outcome::slot) > 0 || (sockets_ && sockets_->busy(slot));
}

bool FolderChannel::running(Slot slot) const {
  return !lock_path(folder_.collector(slot), LOCK_SH | LOCK_NB) && errno == EWOULDBLOCK;
}

Reply FolderChannel::read_disk(Slot slot, const Request& query) {
  View& view = views_[raw(slot)];
  Reply reply;
  try {
    if (view.disk && view.disk->moved()) view = {};
    if (!view.disk && SqliteDisk::exists_in(folder_.collector(slot))) {
      view.disk = std::make_unique<SqliteDisk>(folder_.collector(slot), SqliteDisk::Access::read);
    }
    if (view.disk && view.host.empty()) {
      view.host = Archive(*view.disk).identity().value_or(Identity{}).host;
    }
    if (view.disk) reply = answer(Archive(*view.disk), query);
  } catch (const DiskFailure& failure) {
    reply.problem = failure.what();
  }
  reply.standing = standing_of(slot, view.disk != nullptr, view.host);
  return reply;
}

std::optional<Reply> FolderChannel::write_disk(Slot slot, const Request& write) {
  const std::filesystem::path dir = folder_.collector(slot);
  if (std::filesystem::create_directory(dir)) sync_names(dir);
  const Fd lock = lock_path(dir, LOCK_EX | LOCK_NB);
  if (!lock) return std::nullopt;
  SqliteDisk disk(dir, SqliteDisk::Access::write);
  const Identity self =
      Archive(disk).identity().value_or(Identity{kFormatVersion, slot, kReplicas, host_name()});
  Collector collector(disk, self, Incarnation{}, now());
  Reply reply = collector.serve({&write, 1}, now())[0];
  while (collector.has_chores()) collector.tidy(now());
  reply.standing = standing_of(slot, true, self.host);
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
    views_[raw(slot)] = {};
    return ready_.push_back({slot, {}, refusal.what()});
  }
  if (is_query(request)) outcome.reply = read_disk(slot, request);
  try {
    if (std::holds_alternative<Write>(request)) outcome.reply = write_disk(slot, request);
    // Damage is shown to the collector too, so that it repairs it.
    if ((!outcome.reply || (is_query(request) && outcome.reply->shows_damage())) && running(slot)) {
      return forward(slot, request);
    }
    if (!outcome.reply) outcome.error = kNotRunning;
  } catch (const std::runtime_error& failure) {
    outcome.error = failure.what();
  }
  ready_.push_back(std::move(outcome));
}

std::vector<Outcome> FolderChannel::wait(LocalTime deadline) {
  if (!ready_.empty()) deadline = {};
  if (sockets_) {
    std::ranges::move(sockets_->wait(deadline), std::back_inserter(ready_));
  } else {
    std::this_thread::sleep_for(std::chrono::nanoseconds(deadline - now()));
  }
  return std::exchange(ready_, {});
}

}  // namespace lastin
