// Runs a workload in the simulator, and judges every record by brute force from true times.
// Nothing here calls the profiler's logic: only its results and its datagrams are read.
#pragma once

#include "oracle/chain_judge.h"
#include "oracle/ledger.h"
#include "oracle/random_workload.h"
#include "oracle/wiretap.h"
#include "sim/replay.h"

namespace lastin::oracle {

struct TrialOptions {
  Nanos link_ns = 2 * kMicro;
  RunSettings settings;
  unsigned threads = 1;
  bool is_burst = false;  // Only then may a generation be saved without its chain.
};

struct Findings {
  Complaints complaints;  // The first few.
  std::uint64_t generations = 0;
  std::uint64_t wrong = 0;
  std::uint64_t arrivals = 0;
  std::uint64_t intervals = 0;  // Ready times whose bounds were held against the true time.
  std::uint64_t links = 0;
  std::uint64_t alone = 0;     // Generations with one node in `ready_last`.
  std::uint64_t unwalked = 0;  // Those whose paths were not followed.
};

// One line, for a failed test to show.
std::string describe(const Record& record);

class Trial final : sim::Observer {
 public:
  explicit Trial(const Json& workload, const TrialOptions& options = {});

  void run_until(sim::SimTime limit) { replay_.run_until(limit); }
  // Runs to the end, and judges. Call it once.
  Findings finish();

  [[nodiscard]] const Workload& workload() const { return workload_; }
  [[nodiscard]] const sim::Simulation& simulation() const { return replay_.simulation(); }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const std::vector<Record>& records() const { return ledger_.log("step").records; }
  [[nodiscard]] ReplayOutcome outcome() const { return replay_.outcome(); }
  // The rest need finish().
  [[nodiscard]] const History& history() const { return history_; }
  [[nodiscard]] const Wiretap& wiretap() const { return wiretap_; }
  [[nodiscard]] Nanos last_ready_ns(std::string_view barrier, std::uint64_t generation) const;

 private:
  void op_ran(NodeId node, const OpRun& run) override { history_.add(raw(node), run); }
  void received(NodeId node, NodeId from, std::string_view datagram, sim::SimTime stamped,
                sim::SimTime /*now*/) override {
    wiretap_.overhear(raw(node), raw(from), datagram, stamped.ns);
  }

  void judge_log(std::uint32_t barrier, Findings& findings) const;
  void judge_ready_last(std::uint32_t barrier, const Record& record, Complaints& complaints) const;
  void judge_intervals(std::uint32_t barrier, const Record& record, Complaints& complaints,
                       Findings& findings) const;
  void judge_waited_on(std::uint32_t barrier, const Record& record, Complaints& complaints) const;
  [[nodiscard]] Nanos clock_ns(std::uint32_t node, Nanos true_ns) const;

  bool is_burst_;
  Workload workload_;
  sim::SimulationConfig config_;
  History history_;
  Wiretap wiretap_;
  Ledger ledger_;
  sim::Replay replay_;
};

}  // namespace lastin::oracle
