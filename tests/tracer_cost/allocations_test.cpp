// On a crowded core each allocation is a cold page or two, so an op's path must have none.
#include <gtest/gtest.h>

#include "base/bounded_writer.h"
#include "base/hot_heap.h"
#include "inband/tracer.h"
#include "support/fake_post.h"
#include "support/replaced_new.h"

namespace {

std::size_t allocations = 0;  // NOLINT(*-non-const-global-variables)

}  // namespace

bool allocation_fails() {
  ++allocations;
  return false;
}

namespace lastin {
namespace {

class TracedOps : public testing::Test {
 protected:
  static constexpr std::size_t kRingOps = 512;

  TracedOps() {
    open_hot_heap();
    for (std::size_t op = 0; op < kRingOps; ++op) run(kMilli);
    typicals_.on_timer(typicals_.next_timer());
  }

  // An op that the previous one's message releases. An outlier is passed on once, and then parked.
  const Origin& run(Nanos duration_ns) {
    Origin sent = tracer_.end_on(0);
    if (!sent.summary.has_outliers() || std::exchange(passed_on_, !passed_on_)) {
      const PathPosition end = sent.summary.end;
      sent.summary = {};
      sent.summary.end = end;
    }
    sent.summary.parked_ns = 1;
    sent.at = sorting_.now;
    message_.clear();
    encode_sender(sent, stream_, message_);
    ByteReader in(message_.view());
    const Origin mail = decode_sender({NodeId{1}, sorting_.now, &sorting_.bracket}, stream_, in,
                                      tracer_.likely_summary());
    tracer_.note_mail(mail);
    const LocalTime began = std::exchange(sorting_.now, sorting_.now + duration_ns);
    tracer_.record_on(0, kind_, mail, began, sorting_.now);
    return tracer_.end_on(0);
  }

 private:
  Sorting sorting_;
  FakePost post_{{}, sorting_};
  Tree world_ = tree_of(1, 1);
  Typicals typicals_{world_, post_};
  Names names_{post_};
  GenerationStarts starts_;
  Tracer tracer_{kRingOps, typicals_, names_, starts_, {}};
  Kind& kind_ = tracer_.kind("op");
  PathSummaryStream stream_;
  ByteWriter message_;
  bool passed_on_ = false;
};

TEST_F(TracedOps, AllocateNothingAndKeepLittleInTheHotHeap) {
  const std::size_t hot_bytes = hot_heap_extent_bytes();
  for (std::size_t round = 0; round < kRingOps; ++round) {
    const std::size_t before = allocations;
    ASSERT_TRUE(run(3 * kMilli / 2).summary.has_outliers());
    ASSERT_TRUE(run(kMilli).summary.has_outliers());
    ASSERT_FALSE(run(kMilli).summary.has_outliers());
    // The first rounds may grow buffers.
    EXPECT_LE(allocations - before, round < 2 ? 6 : 0);
  }
  EXPECT_LE(hot_heap_extent_bytes(), hot_bytes + 512);
}

TEST(BoundedWriter, WritesWhatAByteWriterDoesAsFarAsItFits) {
  ByteWriter growing;
  BoundedWriter<40> bounded;
  for (std::int64_t value = -3;; value *= -5) {
    const auto write = [&](auto& out) {
      out.zigzag(value);
      out.fixed(static_cast<std::uint16_t>(value));
    };
    write(growing);
    write(bounded);
    ASSERT_EQ(bounded.fits(), growing.size() <= 40);
    if (!bounded.fits()) break;
    EXPECT_EQ(bounded.view(), growing.view());
  }
}

}  // namespace
}  // namespace lastin
