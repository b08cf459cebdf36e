#include "query/commands/export/lines.h"

#include <gmock/gmock.h>

#include "query/commands/export/list.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/commands/why/step_words.h"
#include "query/read/sweep.h"
#include "query/simulated_store.h"

namespace lastin::query {
namespace {

TEST(TablesOfSteps, RepeatTheDoubtOfTheirNumbers) {
  using mpi_sim::Verb;
  mpi_sim::Scenario model{.step = {{Verb::sendrecv, 20 * kMilli}, {Verb::allreduce, kMilli}}};
  for (int sum = 0; sum < 40; ++sum) model.order.insert(model.order.end(), {0, 0, 0, 0, 0, 1});
  SimulatedStore store;
  const Source steps = open_main_barrier(store.record(mpi_sim::Execution(model)), "", "");
  const Record step = nearest_saved(steps, {Generation{20}, Generation{21}}, {}).value();
  ASSERT_FALSE(step_doubt(step).empty());
  const auto has_it = testing::HasSubstr(std::string(step_doubt(step)));
  for (const ListFormat format : {ListFormat::text, ListFormat::csv}) {
    std::string table;
    list(steps, {.format = format}, [&](std::string_view more) { table += more; });
    EXPECT_THAT(table, has_it);
  }
  EXPECT_THAT(top_text(top({&steps, 1}, {}), By::step, "rank"), has_it);
}

}  // namespace
}  // namespace lastin::query
