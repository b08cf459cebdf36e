#include "steps/components.h"

#include <gmock/gmock.h>

#include "query/costs/slack.h"
#include "query/read/words.h"
#include "query/simulated_store.h"
#include "query/steps/components.h"

namespace lastin::query {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

NodeSet ranks_of(std::initializer_list<std::uint32_t> numbers) {
  NodeSet ranks;
  for (const std::uint32_t number : numbers) ranks.add(NodeId{number});
  return ranks;
}

// Each letter of `code` is a rank's one op.
std::vector<std::string> components_found(std::string_view code,
                                          std::vector<ComponentFacts::Barrier> barriers,
                                          std::vector<std::string> programs = {}) {
  programs.resize(code.size());
  RankActivity activity;
  for (const char op : code) activity.work.emplace_back(op - 'a').push_back(1e9);
  std::vector<std::string> found;
  for (const Component& one :
       find_components({std::move(barriers), programs, [&] { return activity; }}))
    found.push_back(one.name + "=" + one.ranks.to_string());
  return found;
}

TEST(FindComponents, TakesRowsAndColumnsForOneModel) {
  EXPECT_THAT(components_found("aaaa", {{"row.rank0", ranks_of({0, 1}), 900},
                                        {"row.rank2", ranks_of({2, 3}), 900},
                                        {"column.rank0", ranks_of({0, 2}), 100}}),
              ElementsAre("ranks0-3=0-3"));
}

TEST(FindComponents, JoinsRowsByTheirHalosButNotByMessagesAroundTheLoop) {
  using mpi_sim::Verb;
  for (const bool in_loop : {true, false}) {
    mpi_sim::Scenario scenario{
        .ranks = 6,
        .ranks_per_host = 4,
        .splits = {{3}},
        .prologue = {{Verb::split, kMicro, 1}},
        .step = {{Verb::allreduce, 20 * kMilli, 1}, {Verb::sendrecv, kMicro, 0, 2}}};
    scenario.order.assign(10, 1);
    for (std::uint32_t call = 0; call < 80; ++call)
      scenario.order.push_back(in_loop ? call % 2 : 0);
    scenario.order.insert(scenario.order.end(), 100, 1);
    SimulatedStore store;
    Reader& reader = store.record(mpi_sim::Execution(scenario));
    EXPECT_EQ(components_of(reader, reader.find_run("").info).size(), in_loop ? 1U : 3U);
  }
}

TEST(FindComponents, TellsModelsThatShareTheirCodeFromRowsByTheirNamesAndSteps) {
  const auto found = [](const char* first, const char* second, std::uint64_t generations) {
    return components_found("aaaa", {{first, ranks_of({0, 1}), 200},
                                     {second, ranks_of({2, 3}), generations},
                                     {"world", ranks_of({0, 1, 2, 3}), 100}});
  };
  EXPECT_THAT(found("ocean", "ice", 500), UnorderedElementsAre("ocean=0-1", "ice=2-3"));
  EXPECT_EQ(found("row0", "row1", 200).size(), 1U);
  EXPECT_EQ(found("host.rank0", "host.rank2", 500).size(), 1U);
}

TEST(FindComponents, KeepsRanksThatOnlySendHalosWithTheirModel) {
  EXPECT_THAT(components_found("aaaa", {{"boundary", ranks_of({0, 1}), 100}}),
              ElementsAre("ranks0-3=0-3"));
  EXPECT_THAT(components_found("abbc", {}), ElementsAre("ranks0-3=0-3"));
}

TEST(FindComponents, IsNotMisledByACouplersCommunicator) {
  EXPECT_THAT(components_found("cooaas", {{"world", ranks_of({0, 1, 2, 3, 4, 5}), 900},
                                          {"ocean", ranks_of({1, 2}), 100},
                                          {"world.split0.rank3", ranks_of({3, 4}), 800},
                                          {"roots", ranks_of({0, 1, 3}), 50}}),
              UnorderedElementsAre("ranks3-4=3-4", "ocean=1-2", "rank0=0", "rank5=5"));
}

TEST(FindComponents, IsNotMisledByACouplersCommunicatorThatIsTheBusiest) {
  EXPECT_THAT(components_found("ooaa", {{"roots", ranks_of({0, 2}), 900},
                                        {"ocean", ranks_of({0, 1}), 100},
                                        {"air", ranks_of({2, 3}), 300}}),
              UnorderedElementsAre("ocean=0-1", "air=2-3"));
}

TEST(FindComponents, TellsTheMembersOfAnEnsembleApart) {
  EXPECT_THAT(components_found("aaa", {{"world.split0.rank0", ranks_of({0, 1}), 100},
                                       {"world.split0.rank2", ranks_of({2}), 100},
                                       {"world", ranks_of({0, 1, 2}), 2}}),
              ElementsAre("ranks0-1=0-1", "rank2=2"));
}

TEST(FindComponents, NamesProgramsByWhatTellsThemApart) {
  EXPECT_THAT(
      components_found("aaaa", {}, {"/x/ocn/bin/uv", "/x/ocn/bin/uv", "/x/atm/bin/uv", "/xios"}),
      UnorderedElementsAre("ocn=0-1", "atm=2", "xios=3"));
}

// The first two run in sequence, and the third beside them.
TEST(ComponentGains, EndWhereAChainOfOthersTakesOver) {
  const std::vector<ComponentLoad> third_is_slowest{
      {3, 3, {0, 0, 7}}, {4, 4, {3, 0, 3}}, {10, 10, {0, 0, 0}}};
  EXPECT_THAT(component_gains_ns(third_is_slowest, 10), ElementsAre(0, 0, 3));
  const std::vector<ComponentLoad> chain_is_slowest{
      {2, 2, {0, 8, 0}}, {8, 8, {2, 0, 0}}, {7, 7, {0, 3, 0}}};
  EXPECT_THAT(component_gains_ns(chain_is_slowest, 10), ElementsAre(2, 3, 0));
}

TEST(ComponentGains, ReachThoseThatWaitOnlyThroughAThird) {
  const std::vector<ComponentLoad> loads{{10, 10, {0, 0, 0}}, {8, 8, {2, 0, 0}}, {6, 6, {0, 4, 0}}};
  EXPECT_THAT(component_gains_ns(loads, 10), ElementsAre(2, 0, 0));
}

TEST(ComponentGains, LeaveTheTimeOfACouplerThatAllWaitFor) {
  const std::vector<ComponentLoad> loads{
      {8, 8, {0, 0, 2}}, {5, 5, {3, 0, 2}}, {2, 2, {8, 0, 0}, true}};
  EXPECT_THAT(component_gains_ns(loads, 10), ElementsAre(3, 0, 2));
}

// Ten batches, each of which the model makes in 10 and the server writes in 8.
TEST(RankGains, LeaveAServersWaitForItsFirstBatch) {
  const ComponentLoad model{100, 100};
  const ComponentLoad server{72, 72};
  EXPECT_EQ(gain_beside_server_ns(10, model, server, 10, 100), 10);
  EXPECT_EQ(gain_beside_server_ns(40, model, server, 10, 100), 100 - (6 + 9 * 8));
}

TEST(CutNames, KeepTheModelsOwnRoutine) {
  EXPECT_EQ(last_columns("step:80-95 (advect to mix > exchange > send)", 24),
            "step:80-95 (... > send)");
  EXPECT_EQ(last_columns("step:80-95 (advect to mix) on rank 3, +2.0 ms", 24),
            "...) on rank 3, +2.0 ms");
  const std::string fortran =
      "oce_ale_module::oce_timestep_ale (oce_dyn_module::visc_filt_bcksct to g_comm::halo)";
  EXPECT_EQ(last_columns(fortran, 44), "oce_timestep_ale (visc_filt_bcksct to halo)");
  EXPECT_EQ(last_columns(fortran, 36), "oce_timestep_ale (... to halo)");
  EXPECT_EQ(last_columns("/home/me/model/step.f90:80", 15), ".../step.f90:80");
}

}  // namespace
}  // namespace lastin::query
