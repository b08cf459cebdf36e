// Counts the calls of the generations that pass through it on their way to the sink, and gathers an
// agent's other facts (record/facts.h). Each count is of a stated range of generations, so an agent
// that starts again has nothing to recover.
#pragma once

#include <map>
#include <unordered_set>

#include "record/facts.h"
#include "record/sink.h"

namespace lastin::agent {

class FactRecorder final : public RecordSink {
 public:
  explicit FactRecorder(std::function<RecordSink&()> sink) : sink_(std::move(sink)) {}

  // When rank 0 left MPI_Init.
  void began(Nanos time_ns);
  void may_mark(NodeId rank) { news_.may_mark.add(rank); }
  void exchanged(const Exchange& exchange) { news_.exchanges.push_back(exchange); }
  // By which call a barrier's communicator was made, before the barrier is opened,
  void made(BarrierId barrier, const Label& call);
  // and that another communicator has taken its place.
  void made_again(BarrierId barrier);

  // What is new, if that is due or wanted `at_once`. Call it in each turn.
  std::optional<Facts> take(Nanos now_ns, bool at_once = false);
  // These two are for the first agent, which saves all agents' facts.
  void set_in_outage(bool in_outage) { in_outage_ = in_outage; }
  void save(Facts facts);

  void open(BarrierId barrier, const BarrierInfo& info) override;
  void append(BarrierId barrier, Record record) override;
  void append(BarrierId barrier, RecordColumns columns) override;
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override {
    sink_().drop(barrier, generation, reason);
  }
  void drop_range(BarrierId barrier, Generation first, std::uint64_t count,
                  const std::string& reason) override {
    sink_().drop_range(barrier, first, count, reason);
  }
  void drop_unfinished(BarrierId barrier, const Record& record, const std::string& reason) override;
  void close(BarrierId barrier, const std::string& failure) override {
    sink_().close(barrier, failure);
  }
  void add_totals(const TotalsWindow& window) override { sink_().add_totals(window); }
  void add_facts(const std::string& log, const std::string& piece) override {
    sink_().add_facts(log, piece);
  }
  void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) override {
    sink_().waiting_for(barrier, open, missing);
  }
  void silent(const Silence& silence) override { sink_().silent(silence); }

 private:
  struct OpenCounts {
    CallCounts range;
    std::map<std::uint64_t, std::uint64_t> runs;
    std::uint64_t effort = 0;  // To read them, in rows.
    bool ends_dropped = false;
  };

  OpenCounts& counts_at(BarrierId barrier, Generation first, bool dropped);
  void count(OpenCounts& counts, const Label& call, std::uint64_t runs);
  void count(OpenCounts& counts, const Record& record);
  void finish(OpenCounts& counts);

  std::function<RecordSink&()> sink_;
  std::map<BarrierId, CommunicatorMade> barriers_;
  std::map<BarrierId, OpenCounts> counting_;
  std::unordered_set<std::uint64_t> told_calls_;
  Facts news_;
  bool told_start_ = false;
  bool in_outage_ = false;
  Nanos due_ns_ = 0;
};

}  // namespace lastin::agent
