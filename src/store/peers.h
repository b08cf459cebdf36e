// A collector's dealings with the others: it notes their incarnations, asks each what has changed,
// and fetches what it lacks. The same loop catches up after a start and mends gaps later.
#pragma once

#include "clock/time.h"
#include "store/damage.h"

namespace lastin {

class Peers {
 public:
  Peers(const Holdings& holdings, const Identity& self, Incarnation incarnation);

  [[nodiscard]] const Standing& standing() const { return standing_; }
  [[nodiscard]] std::size_t logs_behind() const;

  // A peer has introduced itself.
  void note(Slot slot, Incarnation incarnation);
  // Starts catching up again, as an incarnation later than `after`.
  void renew(Incarnation after);
  // A writer is ahead of this collector, so fetch without the usual pause.
  void hurry();

  // The next request for that peer, if one is due. `damage` is fetched too.
  std::optional<Request> ask(Slot slot, const std::set<Spot>& damage, LocalTime now);
  // Call it once the reply's contents have been committed.
  void on_reply(Slot slot, const Reply& reply, LocalTime now);
  // The peer did not answer, or its answer could not be stored.
  void on_failure(Slot slot, bool its_fault, LocalTime now);
  [[nodiscard]] LocalTime due() const;

 private:
  struct Peer {
    Incarnation listed_by{};  // The incarnation that the next three describe.
    std::uint64_t cursor = 0;
    bool listed = false;                // Its changes have been read to their end, and
    std::map<LogId, Generation> ahead;  // these logs went further there.
    std::optional<Request> asked;
    bool fetch_next = false;
    bool hurried = false;
    bool excused = false;  // It cannot help now, so catching up does not wait for it.
    LocalTime due;
  };

  std::vector<Want> wants(Slot slot, const std::set<Spot>& damage);
  void on_changes(Peer& peer, const Reply& reply, LocalTime now);
  void on_entries(Peer& peer, const Read& read, const Reply& reply, LocalTime now);
  void review();
  [[nodiscard]] bool heard(std::size_t slot) const { return (standing_.heard >> slot & 1) != 0; }
  Incarnation& own() { return standing_.incarnations[raw(standing_.slot)]; }

  const Holdings& holdings_;
  Standing standing_;
  std::vector<Peer> peers_;
};

}  // namespace lastin
