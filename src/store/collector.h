// One collector, as a state machine: time, messages and the disk are handed in. One thread drives
// it, but query() may be called from any, so that reads do not wait for syncs.
//
// A failing disk makes it refuse writes and say why. DiskCorrupt is passed on: the caller should
// salvage the disk and start a new collector.
#pragma once

#include "store/peers.h"
#include "store/upkeep.h"

namespace lastin {

class Collector {
 public:
  // `incarnation` should exceed all earlier ones of this slot, as the time of day does; if it does
  // not, peers set that right. Throws BadInput if the disk belongs to another slot.
  Collector(Disk& disk, Identity self, Incarnation incarnation, LocalTime now);

  // Takes anything but queries. All the writes share one sync.
  std::vector<Reply> serve(std::span<const Request> requests, LocalTime now);
  // `view` is the same disk, opened for the calling thread.
  Reply query(const Request& request, Disk& view);

  // Each request that ask() gives must end in on_reply() or on_failure().
  std::optional<Request> ask(Slot peer, LocalTime now);
  void on_reply(Slot peer, const Reply& reply, LocalTime now);
  void on_failure(Slot peer, LocalTime now);

  // Call it, and ask() for each peer, at due() and after anything else.
  void tidy(LocalTime now);
  [[nodiscard]] LocalTime due() const;
  // There are summaries to make or deleted runs to erase, and the disk takes writes.
  [[nodiscard]] bool has_chores() const { return holdings_.has_chores() && problem_.empty(); }

 private:
  // Runs `work`, which stages changes and says if it wrote rows itself, and commits them.
  template <class Work>
  bool transact(Work work);
  Reply reply_to(const Request& request, LocalTime now);
  Health health();
  // Once a peer's slice has been stored.
  void review_damage(Slot peer, const Slice& slice, LocalTime now);
  void share_standing();

  Disk& disk_;
  Identity self_;
  bool identity_stored_ = false;
  Holdings holdings_;
  Peers peers_;
  Upkeep upkeep_;
  Damage damage_;
  std::map<std::pair<RunId, NodeId>, std::pair<Pulse, LocalTime>> pulses_;
  Health counts_;
  std::string problem_;  // Why the last attempt to sync failed, if it did.
  LocalTime tidy_after_;

  std::mutex mutex_;  // Guards the rest, which queries share.
  Standing standing_;
  std::set<Spot> suspects_;
  bool suspect_catalogue_ = false;
};

}  // namespace lastin
