#include "inband/sender_check.h"

#include <gtest/gtest.h>

#include "support/fake_post.h"

namespace lastin {
namespace {

// A message from node 1 has just taken 10 ms. All the late sends that it remembers went to another
// node, and ended that long ago.
Cause slow_message_after(std::size_t late_sends, Nanos ago_ns) {
  const NodeId root{0};
  const NodeId sender{1};
  Sorting sorting;
  const LocalTime ended = sorting.now - ago_ns;
  sorting.late_sends.assign(late_sends, {NodeId{2}, {ended - kMilli, ended}});
  FakePost root_post(root, sorting);
  FakePost sender_post(sender, sorting);
  const Layout layout({.nodes = 3,
                       .hosts = {{"a", NodeSet::of_range(root, root)},
                                 {"b", NodeSet::of_range(sender, NodeId{2})}}},
                      2);
  const PauseDetector pauses(sorting.now, kSecond);
  Record record{.chains = {{.links = {{.wait_ns = 10 * kMilli}}}}};
  record.cause = Cause{.kind = CauseKind::message,
                       .node = sender,
                       .peer = root,
                       .duration_ns = 10 * kMilli,
                       .link = 0};

  SenderCheck check({}, layout, pauses, root_post);
  check.ask(record, {}, sorting.now, false);
  const Sorting::Letter question = sorting.take();
  ByteReader asked = question.body();
  answer_pause_question(pauses, sender_post, asked);
  const Sorting::Letter answer = sorting.take();
  ByteReader answered = answer.body();
  EXPECT_EQ(answered.fixed<BarrierId>(), BarrierId{});
  check.on_answer(record, answered);
  return record.cause.value();
}

TEST(SenderCheck, BlamesNoLinkForABriefStopOfTheReader) {
  for (const Nanos ago_ns : {Nanos{0}, 30 * kMilli}) {
    Sorting sorting;
    FakePost root_post(NodeId{0}, sorting);
    const Layout layout({.nodes = 3,
                         .hosts = {{"a", NodeSet::of_range(NodeId{0}, NodeId{1})},
                                   {"b", NodeSet::of_range(NodeId{2}, NodeId{2})}}},
                        2);
    std::vector pauses(3, PauseDetector(sorting.now - ago_ns - 9 * kMilli, 10 * kMilli));
    pauses[2].go_on(sorting.now - ago_ns);
    Record record{.chains = {{.links = {{.wait_ns = 8 * kMilli}}}}};
    record.cause = Cause{.kind = CauseKind::message,
                         .node = NodeId{1},
                         .peer = NodeId{2},
                         .duration_ns = 8 * kMilli,
                         .link = 0};
    SenderCheck check({}, layout, pauses[0], root_post);
    check.ask(record, {}, sorting.now, false);
    while (!sorting.letters.empty()) {
      const Sorting::Letter letter = sorting.take();
      ByteReader in = letter.body();
      if (FakePost post(letter.to, sorting); letter.to != NodeId{0}) {
        answer_pause_question(pauses[raw(letter.to)], post, in);
      } else {
        in.fixed<BarrierId>();
        check.on_answer(record, in);
      }
    }
    const Cause& cause = record.cause.value();
    EXPECT_EQ(cause.kind, ago_ns == 0 ? CauseKind::relay : CauseKind::message);
    EXPECT_EQ(raw(cause.node), ago_ns == 0 ? 2 : 1);
  }
}

TEST(SenderCheck, BlamesNoLinkForALateSendThatMayHaveBeenForgotten) {
  EXPECT_EQ(slow_message_after(kKeptLateSends, 0).kind, CauseKind::unknown);
  EXPECT_EQ(slow_message_after(kKeptLateSends - 1, 0).scope, CauseScope::link);
  EXPECT_EQ(slow_message_after(kKeptLateSends, 50 * kMilli).scope, CauseScope::link);
}

}  // namespace
}  // namespace lastin
