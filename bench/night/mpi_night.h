// Saves a synthetic night as an MPI job's agents would: each generation is an allreduce on `world`,
// with the counts of calls, the totals of the path, and each host's totals of its ranks.
#pragma once

#include <random>

#include "agent/facts/fact_recorder.h"
#include "record/path_shares.h"

namespace lastin::bench {

class MpiNight {
 public:
  // It opens the barrier. Each rank runs so many `ops`.
  MpiNight(RecordSink& sink, RunInfo run, std::uint32_t ops);

  void append(Record record);
  void close();

 private:
  void save_rank_totals();
  void save_facts(bool at_once);

  RunInfo run_;
  std::uint32_t op_count_;
  agent::FactRecorder facts_;
  Label world_{"world"};
  Label call_{"main:40 > global_max:12 > MPI_Allreduce"};
  BarrierId id_{hash_name(world_.name())};
  std::vector<Label> ops_;
  PathWindow path_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Nanos now_ns_ = 0;
  Nanos totalled_ns_ = 0;
  std::uint64_t untotalled_ = 0;  // Generations.
};

}  // namespace lastin::bench
