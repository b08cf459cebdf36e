#include "job/environment.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>

#include "os/fd.h"

namespace lastin {
namespace {

Rank rank_with(const Variables& variables) {
  for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
  const std::optional<Rank> rank = launched_rank();
  for (const auto& [name, value] : variables) unsetenv(name.c_str());
  return rank.value_or(Rank{.job = "no rank"});
}

TEST(LaunchedRank, IsThatOfTheInnermostLauncher) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
  const Fd server(ends[0]);
  const Fd client(ends[1]);
  Variables variables{{"SLURM_JOB_ID", "77"},
                      {"SLURM_STEP_ID", "3"},
                      {"SLURM_PROCID", "1"},
                      {"SLURM_STEP_NUM_TASKS", "2"},
                      {"SLURM_STEP_NUM_NODES", "1"},
                      {"PMI_FD", std::to_string(client.get())},
                      {"PMI_RANK", "1"},
                      {"PMI_SIZE", "2"}};
  EXPECT_EQ(rank_with(variables).job, "77.3");  // srun --mpi=pmi2
  variables["SLURM_RESTART_COUNT"] = "1";       // Its first start may have left files behind.
  EXPECT_EQ(rank_with(variables).job, "77.3.1");

  variables["PMI_RANK"] = "5";
  variables["PMI_SIZE"] = variables["MPI_LOCALNRANKS"] = "8";
  const Rank hydra = rank_with(variables);
  EXPECT_EQ(hydra.index, 5);
  EXPECT_EQ(hydra.count, 8);
  EXPECT_EQ(hydra.job, std::to_string(getpid()));
}

TEST(LaunchedRank, UnderFluxInsideSlurm) {
  const Rank rank = rank_with({{"SLURM_JOB_ID", "77"},
                               {"SLURM_STEP_ID", "0"},
                               {"SLURM_PROCID", "0"},
                               {"SLURM_STEP_NUM_TASKS", "2"},
                               {"SLURM_STEP_NUM_NODES", "1"},
                               {"PMI_RANK", "5"},
                               {"PMI_SIZE", "8"},
                               {"FLUX_JOB_ID", "f3ETxsR9H"},
                               {"FLUX_TASK_RANK", "5"},
                               {"FLUX_JOB_SIZE", "8"},
                               {"FLUX_JOB_NNODES", "2"}});
  EXPECT_EQ(std::tuple(rank.index, rank.count, rank.one_machine, rank.job),
            std::tuple(5, 8, false, "f3ETxsR9H"));
}

TEST(LaunchedRank, UnderPals) {
  Variables variables{{"PALS_APID", "a1-b2"}, {"PALS_RANKID", "3"}, {"PALS_LOCAL_SIZE", "4"}};
  EXPECT_THROW(rank_with(variables), BadInput);  // With PMIx, it does not say how many there are.
  variables["PMI_SIZE"] = "4";
  const Rank rank = rank_with(variables);
  EXPECT_EQ(std::tuple(rank.index, rank.count, rank.one_machine, rank.job),
            std::tuple(3, 4, true, "a1-b2"));
}

}  // namespace
}  // namespace lastin
