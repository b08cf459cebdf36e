// The author of the logs of the barriers that one node is the root of, as a state machine: it
// sends each entry to the log's three collectors, and forgets it once it is safe. One thread.
#pragma once

#include <map>
#include <set>

#include "clock/time.h"
#include "store/outbox.h"
#include "store/protocol.h"

namespace lastin {

inline constexpr Nanos kPulsePeriod = 400 * kMilli;
// A writer that has not been heard for this long is reported as silent.
inline constexpr Nanos kSilence = 3 * kPulsePeriod;

class Writer {
 public:
  // `hosts` has the host of each slot.
  Writer(RunInfo run, NodeId node, std::vector<std::string> hosts, std::size_t buffer_records,
         std::size_t batch_records = kBatchRecords);
  // Sends what leftover() gave. Throws BadInput if that was meant for more collectors.
  Writer(const Write& leftover, std::size_t slots);

  // As in RecordSink. A barrier that has been opened before is ignored.
  void open(BarrierId barrier, const BarrierInfo& info);
  void append(BarrierId barrier, Record record);
  void drop(BarrierId barrier, Generation first, std::uint64_t count, const std::string& reason);
  void close(BarrierId barrier, const std::string& failure);
  void waiting_for(const Waiting& waiting);
  void silent(const NodeSet& nodes);
  // Lets what has come so far be sent. Fewer calls make fewer and larger batches.
  void seal();
  // Closes the barriers that are still open.
  void close_all();

  // Each request that ask() gives must end in on_reply() or on_failure(). Ask for every slot at
  // due() and after anything else.
  std::optional<Request> ask(Slot slot, LocalTime now);
  void on_reply(Slot slot, const Reply& reply, LocalTime now);
  void on_failure(Slot slot, LocalTime now);
  [[nodiscard]] LocalTime due() const;

  // The generations before this are final. Nothing once the log is finished.
  [[nodiscard]] std::optional<Generation> confirmed(BarrierId barrier) const;
  // Every sealed entry is on two collectors,
  [[nodiscard]] bool settled() const;
  // and every log is closed, and on its third collector unless that one is failing.
  [[nodiscard]] bool finished() const { return logs_.empty(); }
  // When a collector last acknowledged more.
  [[nodiscard]] LocalTime advanced_at() const { return advanced_at_; }
  // Some barrier's buffer is over half full.
  [[nodiscard]] bool crowded() const;
  [[nodiscard]] Delivery delivery() const;
  // What is not known to be on two collectors, and a little more.
  [[nodiscard]] Write leftover() const;

 private:
  struct Outgoing {
    Outbox outbox;
    // How far each replica has got, by its collector's present incarnation.
    std::array<std::optional<Generation>, kReplicas> acked;
  };
  struct Peer {
    std::optional<Standing> standing;
    bool busy = false;
    bool failing = false;  // Entries are held back until it answers properly.
    bool has_run = false;
    bool sent_run = false;  // These two describe the request under way.
    bool sent_parcels = false;
    bool used = false;  // It gets pulses.
    LocalTime not_before;
    LocalTime pulse_due;
    BarrierId served_last{};
  };

  Outbox* find(BarrierId barrier);
  std::vector<Parcel> parcels_for(Slot slot);
  void pulse_now();
  void review();

  RunFacts run_;
  std::optional<Pulse> pulse_;
  std::vector<std::string> hosts_;
  std::size_t buffer_records_ = 0;
  std::size_t batch_records_ = 0;
  std::map<BarrierId, Outgoing> logs_;
  std::set<BarrierId> opened_;
  std::vector<Peer> peers_;
  LocalTime advanced_at_;
  Delivery retired_;  // Of the logs that are finished.
};

}  // namespace lastin
