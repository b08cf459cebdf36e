// A collector's dealings with the others: it notes their incarnations, asks each what has changed,
// and fetches what it lacks. The same loop catches up after a start and mends gaps later.
#pragma once

#include "clock/time.h"
#include "store/collector/damage.h"

namespace lastin {

class Peers {
 public:
  // `machines` is empty unless it is a standing collector. A name that is not known is empty.
  // Unless this machine `has_all_addresses` in the list, they are never all one host.
  Peers(const ReplicaIndex& index, const Identity& self, Incarnation incarnation,
        std::uint64_t twins, std::vector<PeerMachine> machines, bool has_all_addresses);

  [[nodiscard]] const CollectorState& state() const { return state_; }
  [[nodiscard]] std::size_t logs_behind() const;
  // Whether each peer has closed as many logs, or has stopped answering.
  [[nodiscard]] bool all_have_closed(std::size_t logs) const;

  [[nodiscard]] const std::vector<PeerMachine>& machines() const { return machines_; }
  // Gives whether that is news.
  bool note_machine(Slot slot, const std::string& name);

  // A peer has introduced itself.
  void asked_by(Slot slot, Incarnation incarnation);
  // Starts catching up again, as an incarnation later than `after`.
  void renew(Incarnation after);
  // A writer is ahead of this collector, so fetch without the usual pause.
  void hurry();
  // Asks for all changes from the first, which brings each run's hosts again.
  void list_again();

  // The next request for that peer, if one is due. `damage` is fetched too.
  std::optional<Request> ask(Slot slot, const std::set<Spot>& damage, LocalTime now);
  // Call it once the reply's contents have been committed.
  void on_reply(Slot slot, const Reply& reply, LocalTime now);
  // Its copy of the log differs, so nothing of it is fetched until it has changed again.
  void on_difference(Slot slot, LogId log);
  // The peer did not answer, or its answer could not be stored.
  void on_failure(Slot slot, bool its_fault, LocalTime now);
  [[nodiscard]] LocalTime due() const;

 private:
  struct Peer {
    Incarnation listed_by{};  // The incarnation that the next three describe.
    std::uint64_t cursor = 0;
    bool listed = false;                // Its changes have been read to their end, and
    std::map<LogId, Generation> ahead;  // these logs went further there.
    std::set<LogId> closed;
    // Where this collector's replicas of those ended when they were last compared with the peer's.
    std::map<LogId, Generation> compared_at;
    std::optional<Request> asked;
    bool fetch_next = false;
    bool hurried = false;
    bool excused = false;  // It cannot help now, so catching up does not wait for it.
    bool late = false;     // What it was asked was not answered by `late_at`.
    LocalTime late_at;
    LocalTime due;
  };

  void note(Slot slot, Incarnation incarnation);
  void find_hosts();
  void start_over();
  std::vector<ReadRange> ranges(Slot slot, const std::set<Spot>& damage);
  void on_changes(Peer& peer, const Reply& reply, LocalTime now);
  void on_entries(Peer& peer, const Read& read, const Reply& reply, LocalTime now);
  void review();
  [[nodiscard]] bool heard(std::size_t slot) const { return (state_.heard >> slot & 1) != 0; }
  Incarnation& own() { return state_.incarnations[raw(state_.slot)]; }

  const ReplicaIndex& index_;
  CollectorState state_;
  std::vector<Peer> peers_;
  std::vector<PeerMachine> machines_;
  bool has_all_addresses_;
  bool damaged_ = false;  // Some entries are waiting for repair.
  // A peer knows a later incarnation of this slot. That had a faster clock, if a peer then calls
  // here, and otherwise it may have replaced this one at another address.
  enum class Standing : std::uint8_t { latest, outdone, called } standing_ = Standing::latest;
};

}  // namespace lastin
