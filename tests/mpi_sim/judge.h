// Holds everything that a job's agents save against what truly happened.
#pragma once

#include "mpi_sim/job.h"

namespace lastin::mpi_sim {

// Keeps what the roots hand over.
class Ledger final : public RecordSink {
 public:
  struct Log {
    BarrierInfo info;
    std::vector<Record> records;
    std::map<std::string, std::uint64_t> dropped;  // By reason.
    std::uint64_t next = 0;
    std::optional<std::string> closed;
    std::pair<Generation, NodeSet> waiting;
  };

  using RecordSink::append;
  void open(BarrierId barrier, const BarrierInfo& info) override;
  void append(BarrierId barrier, Record record) override;
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override;
  void close(BarrierId barrier, const std::string& failure) override;
  void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) override;
  void silent(const Silence& /*silence*/) override {}
  void add_totals(const TotalsWindow& window) override { totals_.push_back(window); }

  [[nodiscard]] const std::vector<TotalsWindow>& totals() const { return totals_; }
  [[nodiscard]] const std::map<BarrierId, Log>& logs() const { return logs_; }
  [[nodiscard]] std::size_t barriers() const { return logs_.size(); }
  [[nodiscard]] const Log& world() const { return logs_.at(BarrierId{hash_name("world")}); }
  // How often the sink's contract was broken, as by a generation out of turn.
  [[nodiscard]] std::uint64_t breaches() const { return breaches_; }

 private:
  Log& take(BarrierId barrier, Generation generation);

  std::map<BarrierId, Log> logs_;
  std::vector<TotalsWindow> totals_;
  std::uint64_t breaches_ = 0;
};

struct Findings {
  std::uint64_t generations = 0;  // That were saved,
  std::uint64_t alone = 0;        // with one rank in `ready_last`.
  std::uint64_t dropped = 0;
  std::uint64_t held_up = 0;     // By a delay on their true critical path,
  std::uint64_t named = 0;       // whose rank is the cause,
  std::uint64_t unknown = 0;     // whose cause says that it is not known,
  std::uint64_t unexamined = 0;  // or which say that they were not examined.
  std::uint64_t wrong = 0;
  std::vector<Nanos> errors_ns;         // Of the last arrivers on other hosts than the first.
  std::vector<std::string> complaints;  // The first few that were wrong.

  void add(const Findings& more);
};

// A finished job. Only faults of agents excuse a drop, and only lasting ones an early end.
Findings judge(const Execution& execution, const Job& job, const Ledger& ledger);
// Runs it too.
Findings judge(const Scenario& scenario);

}  // namespace lastin::mpi_sim
