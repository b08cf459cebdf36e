#include <gmock/gmock.h>

#include "mpi_sim/segments.h"
#include "support/property.h"
#include "timeline/segment_reader.h"
#include "timeline/segment_writer.h"
#include "timeline/sync_calls.h"

namespace lastin::timeline {
namespace {

constexpr std::uint64_t kArrivals = decltype(Segment::arrivals)::kSize;

// Both ends of a segment. Each keeps a line for what has passed it.
struct Pipe final : SegmentReader::Listener {
  void arrive(std::uint32_t generation) {
    segment.arrivals.push({++ticks, 0, generation, 1, 2});
    written.push_back(std::to_string(generation) + " at " + std::to_string(ticks));
  }
  void read() {
    reader.snapshot();
    while (reader.read_arrivals(ticks, *this)) {
    }
  }
  void on_arrivals(const Arrivals& arrivals) override {
    for (std::uint32_t generation = arrivals.first; const std::uint64_t at_ticks : arrivals.ticks) {
      seen.push_back(std::to_string(generation++) + " at " + std::to_string(at_ticks));
    }
  }
  void on_created(std::uint16_t, std::uint64_t, const Change::Creation& creation) override {
    seen.push_back("created " + std::to_string(creation.id));
  }
  void on_named(std::uint16_t, std::uint64_t, std::string_view name) override {
    seen.emplace_back(name);
  }
  void on_freed(std::uint16_t, std::uint64_t, std::uint64_t generations) override {
    seen.push_back("freed " + std::to_string(generations));
  }
  void on_refused(std::uint16_t, std::uint64_t) override { seen.emplace_back("refused"); }

  mpi_sim::Segments memory{1, MAP_SHARED};
  Segment& segment = memory[0];
  SegmentWriter writer{segment};
  SegmentReader reader{segment};
  std::uint64_t ticks = (std::uint64_t{5} << 48) - 100;  // The bits that are kept soon wrap.
  std::vector<std::string> written;
  std::vector<std::string> seen;
};

RC_GTEST_PROP(SegmentReader, GivesArrivalsAndChangesInOrder, ()) {
  Pipe pipe;
  for (auto left = between(1, 30); left > 0; --left) {
    const auto number = between<std::uint32_t>(0, 1'000'000);
    switch (between(0, 4)) {
      case 0:
        pipe.writer.created(1, pipe.ticks, {.id = number});
        pipe.written.push_back("created " + std::to_string(number));
        break;
      case 1:
        pipe.writer.named(1, pipe.ticks, pipe.written.emplace_back(number % 129, 'x'));
        break;
      case 2:
        pipe.writer.freed(1, pipe.ticks, number);
        pipe.written.push_back("freed " + std::to_string(number));
        break;
      default:
        for (std::uint32_t i = 0; i < number % 600; ++i) pipe.arrive(i);
    }
    if (one_in(4)) pipe.read();
  }
  pipe.read();
  RC_ASSERT(pipe.seen == pipe.written);
  RC_ASSERT(pipe.reader.skipped() == 0U);
}

TEST(SegmentReader, WaitsForTheRestOfAChange) {
  Pipe pipe;
  pipe.segment.arrivals.push({0, 0, static_cast<std::uint32_t>(Change::Kind::freed), 1, 0});
  pipe.read();
  EXPECT_THAT(pipe.seen, testing::IsEmpty());
  pipe.segment.arrivals.push({7});
  pipe.read();
  EXPECT_THAT(pipe.seen, testing::ElementsAre("freed 7"));
}

TEST(SegmentReader, CountsTheArrivalsThatWereOverwritten) {
  Pipe pipe;
  for (std::uint32_t generation = 0; generation < 2 * kArrivals; ++generation) {
    pipe.arrive(generation);
  }
  pipe.read();
  pipe.read();
  ASSERT_GE(pipe.reader.skipped(), kArrivals);
  ASSERT_FALSE(pipe.seen.empty());
  EXPECT_TRUE(
      std::ranges::equal(pipe.seen, std::span(pipe.written).subspan(pipe.reader.skipped())));
}

TEST(SegmentReader, LosesNoArrivalIfItIsLateBySeveralRings) {
  Pipe pipe;
  for (std::uint32_t generation = 0; generation < 7 * kArrivals; ++generation) {
    add_arrival(pipe.segment, {++pipe.ticks, 0, generation, 1, 2});
  }
  pipe.read();
  EXPECT_EQ(pipe.reader.skipped(), 0);
  EXPECT_EQ(pipe.seen.size(), 7 * kArrivals);
}

TEST(SegmentReader, StillGivesTheChangesThatWereOverwritten) {
  // The second lies wherever reading may go on, and across that place too.
  for (std::uint32_t after = kArrivals / 2 - 12; after <= kArrivals / 2; ++after) {
    Pipe pipe;
    pipe.writer.freed(1, pipe.ticks, 7);
    for (std::uint32_t generation = 0; generation < kArrivals; ++generation)
      pipe.arrive(generation);
    pipe.writer.named(1, pipe.ticks, "ocean");
    for (std::uint32_t generation = 0; generation < after; ++generation) pipe.arrive(generation);
    pipe.read();
    EXPECT_EQ(pipe.seen.front(), "freed 7");
    EXPECT_EQ(std::ranges::count(pipe.seen, "ocean"), 1);
    EXPECT_EQ(pipe.seen.back(), pipe.written.back());
  }
}

TEST(SegmentReader, GivesUpIfTooManyChangesWereOverwritten) {
  Pipe pipe;
  for (std::uint64_t i = 0; i < decltype(Segment::changes)::kSize; ++i) {
    pipe.writer.freed(1, pipe.ticks, 0);
  }
  for (std::uint32_t generation = 0; generation < kArrivals; ++generation) pipe.arrive(generation);
  EXPECT_THROW(pipe.read(), std::runtime_error);
}

TEST(SegmentReader, LosesNothingOfARankThatMakesCommunicatorsWhileItIsLate) {
  Pipe pipe;
  for (const std::uint32_t steps : {30'000, 100, 20'000}) {
    for (std::uint32_t step = 0; step < steps; ++step) {
      pipe.writer.created(1, pipe.ticks, {.id = step});
      pipe.written.push_back("created " + std::to_string(step));
      pipe.arrive(0);
      pipe.writer.freed(1, pipe.ticks, 1);
      pipe.written.emplace_back("freed 1");
    }
    pipe.read();
  }
  EXPECT_TRUE(pipe.seen == pipe.written);
  EXPECT_EQ(pipe.reader.skipped(), 0);
}

RC_GTEST_PROP(SegmentReader, GivesBackGroupsOfAnySize, ()) {
  Pipe pipe;
  for (int left = 3; left > 0; --left) {
    std::vector<std::uint32_t> ranks;
    NodeSet members;
    const auto stride = between<std::uint32_t>(1, 3);
    for (auto count = between(1, 1'500); count > 0; --count) {
      ranks.push_back(ranks.empty() ? between<std::uint32_t>(0, 9) : ranks.back() + stride);
      members.add(NodeId{ranks.back()});
    }
    const GroupIndex group = pipe.writer.add_group(ranks);
    RC_ASSERT(pipe.reader.group(group, ranks.back() + 1) == members);
    RC_ASSERT_THROWS_AS(pipe.reader.group(group, ranks.back()), Malformed);
    RC_ASSERT_THROWS_AS(pipe.reader.group(group + 1, ranks.back() + 1), Malformed);
  }
}

TEST(SyncCalls, AreTheCollectivesWhoseExitsSaySo) {
  const Pipe pipe;
  Lane& lane = pipe.segment.lanes[0];
  const auto collective = static_cast<std::uint32_t>(Action::collective);
  const auto leave = static_cast<std::uint32_t>(Action::leave);
  for (std::uint32_t key = 1; key <= 3; ++key) {
    lane.entries.push({100 * key, key, 2, 1, collective, 0});
    lane.entries.push({100 * key + 9, key, 0, 1, collective, 1});
    lane.entries.push({100 * key + 9, key == 2 ? kSynchronised : 0, 0, 0, leave, 0});
  }
  std::vector<SyncCall> calls;
  read_sync_calls(lane, calls);
  EXPECT_THAT(calls, testing::ElementsAre(testing::FieldsAre(2, 200, 209)));
}

}  // namespace
}  // namespace lastin::timeline
