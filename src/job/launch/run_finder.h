// Keeps a launcher connected to standing collectors for each run that its job makes, so that they
// take none for dead while it lives. It looks in the job's folder, less and less often.
#pragma once

#include <chrono>
#include <set>

#include "job/launch/run_setup.h"

namespace lastin {

class RunFinder {
 public:
  // Call tick() at least this often.
  static constexpr int kTickMs = 1'000;

  RunFinder(RunSetup& setup, std::string job_dir) : setup_(setup), job_dir_(std::move(job_dir)) {}

  void tick();

 private:
  RunSetup& setup_;
  std::string job_dir_;
  std::set<RunId> found_;
  std::chrono::seconds pause_{1};
  std::chrono::steady_clock::time_point due_;
};

}  // namespace lastin
