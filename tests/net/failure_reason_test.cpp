#include "net/failure_reason.h"

#include <gmock/gmock.h>

#include "job/failure_file.h"
#include "record/reason.h"

namespace lastin {
namespace {

NodeSet span_of(std::uint32_t first, std::uint32_t last) {
  return NodeSet::of_range(NodeId{first}, NodeId{last});
}

Failure explained(const FailureReason& reason) {
  const RunInfo run{.nodes = 100,
                    .hosts = {{"a", span_of(0, 1)}, {"b", span_of(2, 3)}, {"c", span_of(4, 99)}}};
  ByteWriter out;
  reason.encode(out);
  ByteReader in(out.view());
  return FailureReason::decode(in).explain(Layout(run, 0));
}

TEST(FailureReason, TakesNoNodeFromAProgramsOwnWords) {
  for (const std::string words : {"no data", "no data; node 2 failed: to send it",
                                  "; likewise node 7", "it said (lastin names only node 5)"}) {
    FailureReason reason(NodeId{1}, "failed: " + words);
    reason.add({NodeId{3}, "was killed by signal 9"});
    const Reason told("run_failed", explained(reason).sentence());
    EXPECT_EQ(told.nodes.to_string(), "1,3") << told.text;
    EXPECT_THAT(told.text, testing::StartsWith("node 1 failed: " + words + "; node 3 was killed"));
  }
}

TEST(FailureReason, NamesEveryNodeThatFailedInBoundedText) {
  FailureReason reason(NodeId{3}, "threw");
  EXPECT_TRUE(reason.add({NodeId{1}, "threw"}));
  EXPECT_FALSE(reason.add({NodeId{1}, "threw"}));
  EXPECT_EQ(explained(reason).sentence(), "node 1 threw; likewise node 3");

  for (std::uint32_t node = 4; node < 100; ++node) {
    reason.add({NodeId{node}, std::to_string(node) + std::string(5'000, '.')});
  }
  const Failure failure = explained(reason);
  EXPECT_EQ(failure.nodes.to_string(), "1,3-99");
  EXPECT_THAT(failure.sentence(), testing::EndsWith("node 11 failed too; likewise nodes 12-99"));
  EXPECT_LT(failure.sentence().size(), 8'000);
}

TEST(FailureReason, ALostLinkNamesHostsAndNoNode) {
  const Silence seen{{{NodeId{0}, span_of(2, 4)}}};
  const Failure failure = explained({seen, 3 * kSecond});
  EXPECT_EQ(failure.sentence(),
            "contact was lost for 3 s: host a (nodes 0-1) could not reach host b (nodes 2-3) or "
            "host c (nodes 4-99)");
  EXPECT_TRUE(failure.nodes.empty());
}

TEST(FailureReason, ANodeThatItsOwnHostCannotHearExplainsTheOthersSilence) {
  FailureReason reason({{{NodeId{0}, span_of(2, 2)}}}, 3 * kSecond);
  reason.add({{{{NodeId{3}, span_of(2, 2)}}, span_of(2, 2)}, 3 * kSecond});
  EXPECT_EQ(explained(reason).sentence(), "node 2 was silent for 3 s, even to its own host");
  EXPECT_EQ(explained(reason).nodes.to_string(), "2");
}

TEST(FailureFile, AddsUpWhatNodesAppend) {
  FailureFile file;
  FailureReason reason;
  NodeSet writers;
  for (const std::uint32_t node : {1, 2}) {
    FailureFile::append(file.descriptor(), NodeId{node + 5}, {NodeId{node}, "threw"});
    file.read_into(reason, writers);
  }
  EXPECT_EQ(explained(reason).nodes.to_string(), "1-2");
  EXPECT_EQ(writers.to_string(), "6-7");
}

}  // namespace
}  // namespace lastin
