// Keeps a launcher connected to standing collectors for each run that its job makes, so that they
// take none for dead while it lives. It looks in the job's folder, less and less often.
// A script may outlive one of its jobs, so a run is let go once all that the script had running
// when it was found has ended. The collectors then judge it by its writers alone.
#pragma once

#include <chrono>
#include <map>
#include <set>

#include "job/launch/run_setup.h"
#include "os/process_mark.h"

namespace lastin {

class RunFinder {
 public:
  // Call tick() at least this often.
  static constexpr int kTickMs = 1'000;

  RunFinder(RunSetup& setup, const Children& children, std::string job_dir)
      : setup_(setup), children_(children), job_dir_(std::move(job_dir)) {}

  void tick();

 private:
  void attend(RunId run);
  void let_ended_runs_go();

  RunSetup& setup_;
  const Children& children_;
  std::string job_dir_;
  std::set<RunId> found_;
  std::map<RunId, std::vector<ProcessMark>> processes_;  // Of runs that may be let go.
  std::chrono::seconds pause_{1};
  std::chrono::steady_clock::time_point due_;
};

}  // namespace lastin
