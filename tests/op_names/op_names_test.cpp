#include "agent/timelines/op_names.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "agent/stacks/function_names.h"
#include "base/ids.h"

namespace lastin::agent {
namespace {

// `path` is outermost first.
SiteName site(const char* call, const std::vector<std::pair<std::string, int>>& path) {
  SiteName name{hash_name(call), call};
  for (const auto& [function, line] : path) {
    name.frames.push_back({{function, line > 0 ? function + ".f90" : "", line}});
    name.identity = timeline::mixed(name.identity, hash_name(function) + line);
  }
  std::ranges::reverse(name.frames);
  return name;
}

Label between(const SiteName& from, const SiteName& to) { return work_label(&from, to); }

TEST(OpNames, LeadWithTheFunctionInWhichTheStacksPart) {
  EXPECT_EQ(between(site("MPI_Wait", {{"run", 9}, {"step", 20}, {"advect", 5}, {"halo", 7}}),
                    site("MPI_Send", {{"step", 31}, {"mix", 2}, {"mix_tile", 80}, {"halo", 3}})),
            Label("step:20-31 (advect to mix_tile > halo)", "step.f90:31"));
}

TEST(OpNames, AHelperAtBothEndsIsNotWhatRan) {
  EXPECT_EQ(between(site("MPI_Wait", {{"step", 20}, {"advect", 5}, {"halo", 7}}),
                    site("MPI_Send", {{"step", 20}, {"advect", 90}, {"halo", 3}})),
            Label("advect:5-90 (halo to halo)", "advect.f90:90"));
}

TEST(OpNames, CallsInOneFunctionAreTheEnds) {
  EXPECT_EQ(between(site("MPI_Irecv", {{"step", 2}, {"halo", 3}}),
                    site("MPI_Wait", {{"step", 2}, {"halo", 7}}))
                .name(),
            "halo:3-7 (MPI_Irecv to MPI_Wait)");
}

TEST(OpNames, LoopsStartsAndCodeWithoutLines) {
  const SiteName sum = site("MPI_Allreduce", {{"main", 23}, {"solver", 12}});
  EXPECT_EQ(between(sum, sum).name(), "loop around main:23 > solver:12");
  EXPECT_EQ(work_label(nullptr, sum).name(), "main:23 (start to solver)");
  EXPECT_EQ(call_label(sum), Label("MPI_Allreduce in main:23 > solver:12", "solver.f90:12"));
  EXPECT_EQ(between(site("MPI_Wait", {{"run", 0}, {"forward", 0}}),
                    site("MPI_Send", {{"run", 0}, {"reverse", 0}})),
            Label("run (forward to reverse)"));
}

TEST(OpNames, AnOpThatGoesBackMayHaveLeftItsFunction) {
  const auto sum = [](int line) {
    return site("MPI_Allreduce", {{"main", 23}, {"step", 7}, {"solver", line}, {"sum", 2}});
  };
  EXPECT_EQ(between(sum(12), sum(14)).name(), "solver:12-14 (sum to sum)");
  EXPECT_EQ(between(sum(14), sum(12)).name(), "main:23 > step:7 > solver:14-12 (sum to sum)");
}

TEST(OpNames, LoopsAroundOneHelperAreNamedAfterTheirOwnRoutines) {
  const auto loop_in = [](const char* routine) {
    const auto call = [&](const char* name, int line) {
      return site(name, {{"main", 27}, {"step", 20}, {routine, 8}, {"halo", line}});
    };
    return std::string(between(call("MPI_Waitall", 23), call("MPI_Irecv", 19)).name());
  };
  for (const std::string routine : {"barotropic", "sea_ice"}) {
    EXPECT_EQ(loop_in(routine.c_str()),
              "main:27 > step:20 > " + routine + ":8 > halo:23-19 (MPI_Waitall to MPI_Irecv)");
  }
}

TEST(OpNames, NamesakesAddTheCallersThatTellThemApart) {
  const auto from = [](int main_line, int step_line) {
    SiteName name = site("MPI_Barrier", {{"sum", 2}});
    name.callers = site("", {{"main", main_line}, {"run", 4}, {"step", step_line}}).frames;
    name.identity = timeline::mixed(main_line, step_line);
    return name;
  };
  const SiteName first = from(1, 7);
  const SiteName second = from(1, 8);
  EXPECT_EQ(path_label(first).name(), "sum:2 > MPI_Barrier");
  EXPECT_EQ(path_label(second, std::array{&first}).name(), "step:8 > sum:2 > MPI_Barrier");
  EXPECT_EQ(path_label(from(3, 8), std::array{&first, &second}).name(),
            "main:3 > .. > step:8 > sum:2 > MPI_Barrier");
  EXPECT_EQ(namesakes_work_label(&first, second).name(), "step:7-8 (sum to sum)");
}

TEST(OpNames, LoseAModuleOrTheirEndButNeverTheirFront) {
  const std::string longest = "compute" + std::string(56, '_');
  EXPECT_EQ(call_label(site("MPI_Wait", {{"oce_ale_pressure_bv_module::compute_neutral_slope", 7}}))
                .name(),
            "MPI_Wait in compute_neutral_slope:7");
  EXPECT_EQ(call_label(site("MPI_Wait", {{longest, 7}})).name(),
            "MPI_Wait in " + longest.substr(0, 46) + "..:7");
}

TEST(OpNames, FitTheStore) {
  const auto deep = [](char letter) {
    std::vector<std::pair<std::string, int>> path{{std::string(300, 'm'), 2'000'000'000 + letter}};
    for (char i = 0; i < 9; ++i) path.emplace_back(std::string(300, char(letter + i)), 1'000'000);
    return site("MPI_Neighbor_alltoallw_init", path);
  };
  for (const Label& label :
       {between(deep('a'), deep('b')), between(deep('a'), deep('a')), call_label(deep('a'))}) {
    EXPECT_LE(label.name().size(), kMaxNameBytes);
    EXPECT_LE(label.source().size(), kMaxNameBytes);
  }
}

TEST(FunctionNames, AreThoseOfTheSourceWithEveryCompiler) {
  for (const char* symbol :
       {"__ocean_MOD_step", "__ocean_MOD_step.constprop.0", "__ocean_MOD_step._omp_fn.1",
        "ocean_mp_step_", "ocean_mp_run_IP_step_", "_QMoceanPstep", "_QMoceanFrunPstep",
        "_QMoceanSpartPstep", "step$ocean_", "step$run$ocean_", "step$ocean__cray$mt$p0001",
        "_ZN2ns5ocean4stepEi.isra.0"}) {
    EXPECT_EQ(plain_function_name(symbol), "ocean::step") << symbol;
  }
  for (const char* symbol :
       {"step", "step_", "_QPstep", "_QFPstep", "step@@V1", "_Z4stepv", "__step_mod_MOD_step"}) {
    EXPECT_EQ(plain_function_name(symbol), "step") << symbol;
  }
  EXPECT_EQ(plain_function_name("MAIN__"), "MAIN");
  EXPECT_EQ(plain_function_name("_QQmain"), "MAIN");
  EXPECT_EQ(plain_function_name("big_mp_add"), "big_mp_add");
  EXPECT_EQ(plain_function_name(".omp_outlined."), ".omp_outlined.");
}

}  // namespace
}  // namespace lastin::agent
