// The way of a killable agent's records: through a production Writer, to collectors that never
// fail. So what it has not sealed dies with it, and what it has sent may come again.
#pragma once

#include <functional>

#include "store/writer/writer.h"

namespace lastin::mpi_sim {

// They pass each entry on to `sink` the first time that any of them gets it.
class Collectors {
 public:
  explicit Collectors(RecordSink& sink) : sink_(sink) {}

  // Throws std::logic_error for a second version of an entry, or a gap.
  Reply take(Slot slot, const Write& write);
  RecordSink& sink() { return sink_; }
  [[nodiscard]] const std::map<BarrierId, Parcel>& logs() const { return logs_; }
  // All versions, in the order in which they came.
  [[nodiscard]] const std::vector<InterimPiece>& interim() const { return interim_; }

 private:
  void pass_on(BarrierId barrier, const Entry& entry);

  RecordSink& sink_;
  std::map<BarrierId, Parcel> logs_;
  std::vector<InterimPiece> interim_;
};

class Shipping final : public RecordSink {
 public:
  Shipping(const RunInfo& run, NodeId agent, RedoLog& sealed, Collectors& collectors);

  // Calls `at_send` before and after each request.
  void deliver(const std::function<void()>& at_send);
  void close_all() { writer_.close_all(); }

  void open(BarrierId barrier, const BarrierInfo& info) override { writer_.open(barrier, info); }
  void append(BarrierId barrier, Record record) override {
    writer_.append(barrier, std::move(record));
  }
  void append(BarrierId barrier, RecordColumns columns) override {
    writer_.append_columns(barrier, columns);
  }
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override {
    writer_.drop(barrier, generation, 1, reason);
  }
  void close(BarrierId barrier, const std::string& failure) override {
    writer_.close(barrier, failure);
  }
  void add_totals(const TotalsWindow& window) override { writer_.add_totals(window); }
  void add_interim(const InterimPiece& piece) override { writer_.add_interim(piece); }
  void add_facts(const std::string& log, const std::string& piece) override {
    writer_.add_piece(log, piece);
  }
  void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) override;
  void silent(const Silence& silence) override { collectors_.sink().silent(silence); }

 private:
  Writer writer_;
  LocalTime now_;  // Its own, by which all is always due.
  Collectors& collectors_;
  std::map<BarrierId, Waiting> waiting_;
};

}  // namespace lastin::mpi_sim
