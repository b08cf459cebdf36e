// For tests: a job that has run, and in which nothing was wrong.
#pragma once

#include <gmock/gmock.h>

#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {

struct SoundJob {
  explicit SoundJob(const Scenario& scenario) : execution(scenario), job(execution, ledger) {
    EXPECT_TRUE(job.finish());
    findings = judge(execution, job, ledger);
    EXPECT_THAT(findings.complaints, testing::IsEmpty());
  }

  Execution execution;
  Ledger ledger;
  Job job;
  Findings findings;
};

}  // namespace lastin::mpi_sim
