// A simulated MPI job, recorded through the real agents into a real store.
#pragma once

#include <gtest/gtest.h>

#include "mpi_sim/job.h"
#include "store/reader/store.h"
#include "store/writer/shipper.h"
#include "support/built_files.h"

namespace lastin::query {

class SimulatedStore {
 public:
  SimulatedStore() { EXPECT_NE(mkdtemp(folder_.data()), nullptr); }
  SimulatedStore(const SimulatedStore&) = delete;
  SimulatedStore& operator=(const SimulatedStore&) = delete;
  ~SimulatedStore() {
    reader_.reset();
    std::filesystem::remove_all(folder_);
  }

  // The reader lasts until the next call.
  Reader& record(const mpi_sim::Execution& execution, const std::string& name = "model",
                 const mpi_sim::JobOptions& options = {}) {
    const std::uint32_t ranks = execution.scenario().ranks;
    ++runs_;
    RunInfo run{RunId{runs_}, name, runs_, ranks, {{"h", NodeSet::of_range({}, NodeId{ranks - 1})}},
                true};
    if (const mpi_sim::Scenario& scenario = execution.scenario(); scenario.slow_host) {
      run.hosts.assign(scenario.hosts(), {});
      for (std::uint32_t rank = 0; rank < ranks; ++rank) {
        HostInfo& host = run.hosts[scenario.host_of(rank)];
        host.name = "h" + std::to_string(scenario.host_of(rank));
        host.nodes.add(NodeId{rank});
      }
    }
    return record(run, [&](Shipper& shipper) {
      EXPECT_TRUE(mpi_sim::Job(execution, shipper, options).finish());
    });
  }
  Reader& record(const RunInfo& run, const std::function<void(Shipper&)>& write) {
    reader_.reset();
    {
      Recording recording({folder_}, built_file("lastin"));
      recording.begin(run);
      const auto shipper = start_shipper({run, {}, recording.collectors(), recording.key()});
      write(*shipper);
      shipper->wait_for_room();
      EXPECT_EQ(shipper->finish().undelivered, 0U);
    }
    reader_ = open_store({folder_});
    return *reader_;
  }

 private:
  std::string folder_ = testing::TempDir() + "lastin-job-XXXXXX";
  std::uint32_t runs_ = 0;
  std::unique_ptr<Reader> reader_;
};

}  // namespace lastin::query
