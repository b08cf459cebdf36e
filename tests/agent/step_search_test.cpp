// Which loop is taken for the time steps.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

// Patterns that repeat, with some calls out of turn, and cut off anywhere.
TEST(StepSearch, EndsForAnyOrderOfCalls) {
  for (unsigned seed = 0; seed < 1'000; ++seed) {
    std::minstd_rand random(seed + 1);
    std::vector<std::uint32_t> pattern;
    const auto calls = static_cast<std::uint32_t>(2 + random() % 4);
    for (auto runs = 2 + random() % 5; runs > 0; --runs)
      pattern.insert(pattern.end(), 1 + random() % 3, static_cast<std::uint32_t>(random() % calls));
    RecordColumns columns;
    columns.resize(5 + random() % 300);
    for (std::uint32_t call = 0; call < calls; ++call)
      columns.places.push_back({.call = Label("main:" + std::to_string(call))});
    for (std::size_t row = 0; row < columns.size(); ++row) {
      const bool out_of_turn = random() % 10 < seed % 3;
      columns.place[row] = out_of_turn ? random() % calls : pattern[row % pattern.size()];
      columns.triggered_ns[row] = columns.start_ns(row) + (kMicro << random() % 12);
    }
    CallHistory history;
    history.add(columns);
    if (const std::optional<MainLoop> loop = history.main_loop()) {
      EXPECT_GE(loop->steps, 3U) << seed;
    }
  }
}

}  // namespace
}  // namespace lastin::agent
