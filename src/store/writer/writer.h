// The author of the logs of the barriers that one node is the root of, as a state machine: it
// sends each entry to the log's three collectors, and forgets it once it is safe. One thread.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "clock/beat.h"
#include "store/log/protocol.h"
#include "store/writer/interim_queue.h"
#include "store/writer/sealed_logs.h"

namespace lastin {

class Writer {
 public:
  // `hosts` has the collectors' hosts, in any order. With more than three, logs are placed only
  // once a collector has said which slots share a machine. A log that has been placed stays.
  Writer(RunInfo run, NodeId node, std::vector<std::string> hosts, std::size_t buffer_records,
         std::size_t batch_records = kBatchRecords);
  // Sends what spool() gave. Throws BadInput if that was meant for more collectors.
  Writer(const Write& spool, std::size_t slots);
  // Before any other call: goes on with the logs of the dead writer that last had `redo`, if any,
  // and keeps there what its own successor will need.
  void succeed(RedoLog& redo);

  // As in RecordSink. A barrier that has been opened before is ignored.
  void open(BarrierId barrier, const BarrierInfo& info);
  void append(BarrierId barrier, Record record);
  void append_columns(BarrierId barrier, RecordColumns& columns);
  void drop(BarrierId barrier, Generation first, std::uint64_t count, const std::string& reason);
  void close(BarrierId barrier, const std::string& failure);
  void add_totals(TotalsWindow window);
  // It goes with requests that are made anyway.
  void add_interim(InterimPiece piece);
  // To a log of totals or facts.
  void add_piece(const std::string& log, std::string piece);
  void waiting_for(const Waiting& waiting);
  void silent(const Silence& silence);
  // Lets what has come so far be sent. Fewer calls make fewer and larger batches.
  void seal();
  // As in Outbox, for every barrier, now and later. After an exception, also report on_failure()
  // for each request whose outcome has been lost.
  void stop(const std::string& reason);
  // Closes the barriers that are still open, as incomplete.
  void close_all();

  // Each request that ask() gives must end in on_reply() or on_failure(). Ask for every slot at
  // due() and after anything else.
  std::optional<Request> ask(Slot slot, LocalTime now);
  void on_reply(Slot slot, const Reply& reply, LocalTime now);
  void on_failure(Slot slot, LocalTime now);
  [[nodiscard]] LocalTime due() const;
  // Sends the next heartbeat early, with whatever else is sent now.
  void bring_heartbeat_forward(LocalTime now);
  // After the asking: whether nothing is saved or told any later if outcomes are only reported
  // then, and nothing is asked before.
  [[nodiscard]] bool can_rest_until(LocalTime time) const;

  // The generations before this are final. Nothing once the log is finished.
  [[nodiscard]] std::optional<Generation> confirmed(BarrierId barrier) const;
  // Every sealed entry is on two collectors,
  [[nodiscard]] bool settled() const;
  // and every log is closed, and on its third collector unless that one is failing.
  [[nodiscard]] bool finished() const { return logs_.empty() && quiet_logs_.empty(); }
  // When a collector last acknowledged more.
  [[nodiscard]] LocalTime advanced_at() const { return advanced_at_; }
  // Some barrier's buffer is over half full.
  [[nodiscard]] bool crowded() const;
  [[nodiscard]] Delivery delivery() const;
  // The names of the logs that it has given up, since another writer has them. Each comes once.
  std::vector<std::string> take_disputed() { return std::exchange(disputed_, {}); }
  // What is not known to be on two collectors, and a little more.
  [[nodiscard]] Write spool();
  // The first few dozen barriers that two collectors have never confirmed to know.
  [[nodiscard]] std::vector<Log> unannounced_logs() const;
  // For such a log of another writer, which has had to guess which slots share a host.
  void correct_places(Log& log) const;

 private:
  struct Outgoing {
    Outbox outbox;
    // How far each replica has got, by its collector's present incarnation.
    std::array<std::optional<Generation>, kReplicas> acked;
    // Another node may be the root of a barrier with this name and other members. So entries wait
    // until two collectors have taken the log, which they do for one writer only.
    bool claiming = false;
    std::array<bool, kReplicas> taken_by_rival{};
  };
  struct Peer {
    std::optional<CollectorState> state;
    bool busy = false;
    bool failing = false;  // Entries are held back until it answers properly.
    bool has_run = false;
    bool sent_run = false;                    // These two describe the request under way.
    std::map<BarrierId, Generation> sent_to;  // The end of each of its parcels.
    bool used = false;                        // It gets heartbeats.
    LocalTime not_before;
    LocalTime heartbeat_sent_at;
    LocalTime heartbeat_due;
    BarrierId served_last{};
    InterimQueue interim;
  };

  // For a change, so the log is no longer quiet.
  Outbox* find(BarrierId barrier);
  std::vector<Parcel> parcels_for(Slot slot);
  void attach_interim(Slot slot, Write& write);
  [[nodiscard]] const Outgoing* totals_log() const;
  [[nodiscard]] bool may_have_rival(const BarrierInfo& info) const;
  void place_all(const CollectorState& state);
  Outbox& add_log(const Log& log);
  void write_ahead();
  void heartbeat_soon();
  void review();

  RunFacts run_;
  std::optional<Heartbeat> heartbeat_;  // Without what is in the next.
  std::map<BarrierId, Waiting> waiting_;
  std::vector<std::string> hosts_;
  bool placing_ = false;          // Their order is not known yet.
  std::set<BarrierId> unplaced_;  // No collector has been told of these.
  std::vector<std::string> disputed_;
  std::size_t buffer_records_ = 0;
  std::size_t batch_records_ = 0;
  std::map<BarrierId, Outgoing> logs_;
  // Open logs with nothing to seal, send or confirm are kept apart, so that they cost no time.
  std::map<BarrierId, Outgoing> quiet_logs_;
  std::set<BarrierId> opened_;
  std::optional<SealedLogs> sealed_;
  std::optional<Log> totals_log_;  // Once there are interim totals.
  bool has_new_path_totals_ = false;
  std::optional<std::string> stopped_;
  std::vector<Peer> peers_;
  LocalTime advanced_at_;
  Delivery retired_;  // Of the logs that are finished.
};

}  // namespace lastin
