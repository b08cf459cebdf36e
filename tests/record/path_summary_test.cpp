#include "record/path_summary.h"

#include "support/property.h"

namespace lastin {
namespace {

// Mostly falling heights, since only those can all be needed.
Outlier next_outlier(PathSummary& summary, Nanos& height_ns, std::uint32_t culprits = 3) {
  height_ns = one_in(8) ? between(1, 1'000) : std::max<Nanos>(height_ns - between(0, 20), 1);
  summary.end = {summary.end.depth + 1, summary.end.at_ns + between(1, 100)};
  const NodeId node{between<std::uint32_t>(0, culprits - 1)};
  return {{CauseKind::op, node, node, height_ns + 7, 7},
          KindId{5},
          OpId{summary.end.depth},
          summary.end};
}

// With up to five starts nothing may be lost. With more, a loss must be admitted.
RC_GTEST_PROP(PathSummary, KeepsTheHighestOutlierAfterEachStartOrSaysThatItCouldNot, ()) {
  PathSummary summary;
  std::vector<Nanos> starts_ns(between<std::size_t>(1, 30));
  std::vector<Outlier> all;
  Nanos height_ns = 1'000;
  const std::uint32_t culprits = one_in(4) ? 1'000'000 : between<std::uint32_t>(1, 10);
  for (int i = 0; i < 60; ++i) {
    if (one_in(2)) starts_ns[between<std::size_t>(0, starts_ns.size() - 1)] = summary.end.at_ns;
    all.push_back(next_outlier(summary, height_ns, culprits));
    summary.add(all.back(), {starts_ns.begin(), starts_ns.end()});

    const std::vector<Outlier> kept = summary.outliers();
    RC_ASSERT(kept.size() <= PathSummary::kMaxOutliers);
    RC_ASSERT(kept.back().op == all.back().op);
    for (const Nanos start_ns : starts_ns) {
      const auto highest_ns = [&](const std::vector<Outlier>& outliers) {
        Nanos most_ns = 0;
        for (const Outlier& one : outliers) {
          if (one.end.at_ns <= start_ns) continue;
          most_ns = std::max(most_ns, one.after(start_ns).total_excess_ns());
        }
        return most_ns;
      };
      const Nanos lost_ns = summary.lost_after_ns(start_ns);
      RC_ASSERT(starts_ns.size() > 5 || lost_ns == 0);
      RC_ASSERT(highest_ns(kept) >= highest_ns(all) || lost_ns >= highest_ns(all));
      // With up to four starts no sum is shared out, so none holds more than its culprit's runs.
      for (const Outlier& one : kept) {
        if (starts_ns.size() > 4 || one.end.at_ns <= start_ns) continue;
        Nanos true_ns = 0;
        for (const Outlier& run : all) {
          if (run.what.node != one.what.node || run.end.at_ns <= start_ns) continue;
          true_ns += excess_ns(run.what);
        }
        RC_ASSERT(one.after(start_ns).total_excess_ns() <= true_ns);
      }
    }
  }
}

RC_GTEST_PROP(PathSummary, KeepsTheHighestOutlierAfterAStartYetToBeHeardOfOrSaysThatItCouldNot,
              ()) {
  PathSummary summary;
  GenerationStarts starts{0};
  starts.some_come_late = true;
  std::vector<Outlier> all;
  Nanos height_ns = 1'000;
  for (int i = 0; i < 40; ++i) {
    all.push_back(next_outlier(summary, height_ns));
    all.back().what.node = static_cast<NodeId>(i);
    summary.add(all.back(), starts);
  }
  for (const Outlier& one : all) {
    const Nanos start_ns = one.end.at_ns - 1;
    const auto as_high = [&](const Outlier& kept) {
      return kept.end.at_ns > start_ns && kept.total_excess_ns() >= one.total_excess_ns();
    };
    RC_ASSERT(std::ranges::any_of(summary.outliers(), as_high) ||
              summary.lost_after_ns(start_ns) >= one.total_excess_ns());
  }
}

RC_GTEST_PROP(PathSummary, GetsBackTheHighestOutlierAfterEachStartFromTheNodesThatEvictedIt, ()) {
  std::array nodes{Evictions(NodeId{0}), Evictions(NodeId{1}), Evictions(NodeId{2})};
  PathSummary summary;
  std::vector<Nanos> starts_ns(between<std::size_t>(1, 40));
  std::vector<Outlier> all;
  Nanos height_ns = 1'000;
  for (std::uint32_t i = 0; i < 100; ++i) {
    if (one_in(2)) starts_ns[between<std::size_t>(0, starts_ns.size() - 1)] = summary.end.at_ns;
    Outlier& added = all.emplace_back(next_outlier(summary, height_ns));
    added.what = {CauseKind::op, NodeId{i}, NodeId{i}, 2 * kMicro * height_ns};
    summary.add(added, {starts_ns.begin(), starts_ns.end()}, &nodes[between(0, 2)]);
  }
  for (const Nanos start_ns : starts_ns) {
    PathSummary own = summary;
    while (const std::optional<Loss> loss = own.loss_after(start_ns)) {
      const Evictions::Eviction* eviction = nodes.at(raw(loss->node)).find(*loss);
      RC_ASSERT(eviction != nullptr);
      own.recall(*loss, *eviction, start_ns);
    }
    const auto excess_ns = [&](const Outlier& one) {
      return one.end.at_ns > start_ns ? one.total_excess_ns() : 0;
    };
    RC_ASSERT(excess_ns(std::ranges::max(own.outliers(), {}, excess_ns)) ==
              excess_ns(std::ranges::max(all, {}, excess_ns)));
  }
}

TEST(Evictions, MakeWayOnlyForThoseOfTheirOwnSize) {
  Evictions evictions(NodeId{3});
  Loss large{.excess_ns = kSecond, .count = 1};
  Loss small{.excess_ns = kMicro, .count = 1};
  evictions.keep({}, large);
  evictions.keep({}, small);
  for (std::size_t i = 0; i < Evictions::kMostKept; ++i) {
    ASSERT_NE(evictions.find(small), nullptr);
    Loss later = small;
    evictions.keep({}, later);
  }
  EXPECT_EQ(evictions.find(small), nullptr);
  EXPECT_NE(evictions.find(large), nullptr);
}

TEST(PathSummary, SumsASteadySmallDelayAmongManyLargerOnes) {
  PathSummary summary;
  const auto add = [&](std::uint32_t node, Nanos excess) {
    summary.end = {summary.end.depth + 3, summary.end.at_ns + 10 * kMilli};
    summary.add({{CauseKind::op, NodeId{node}, NodeId{node}, excess}, {}, {}, summary.end}, {});
  };
  for (std::uint32_t step = 1; step <= 100'000; ++step) {
    add(0, 500 * kMicro);
    if (step % 50 == 0) add(step, (1 + step / 50 % 20) * kMilli);
  }
  const Outlier most = std::ranges::max(summary.outliers(), {}, &Outlier::total_excess_ns);
  EXPECT_EQ(most.what.node, NodeId{0});
  EXPECT_NEAR(most.total_excess_ns(), 50e9, 1e9);
}

RC_GTEST_PROP(KeptSummary, GivesBackWhatItLastKept, ()) {
  std::vector<PathSummary> summaries(1);
  Nanos height_ns = 1'000;
  for (int i = 0; i < 12; ++i) {
    PathSummary next = summaries.back();
    next.add(next_outlier(next, height_ns, 1'000), {});
    next.parked_ns = between(0, 9);
    summaries.push_back(next);
  }
  const auto bytes_of = [](const PathSummary& summary) {
    ByteWriter out;
    summary.encode(out);
    return out.str();
  };
  KeptSummary kept;
  for (int i = 0; i < 12; ++i) {
    const PathSummary& summary = summaries[between<std::size_t>(0, summaries.size() - 1)];
    kept.keep(summary);
    RC_ASSERT(bytes_of(kept.whole()) == bytes_of(summary));
  }
}

RC_GTEST_PROP(PathSummary, DecodesAlikeWhateverWasLikely, ()) {
  PathSummary summary;
  PathSummary likely;
  Nanos height_ns = 1'000;
  for (int i = 0; i < 20; ++i) {
    if (one_in(6)) summary = {};
    if (one_in(2)) summary.add(next_outlier(summary, height_ns), {});
    ByteWriter out;
    summary.encode(out);
    ByteReader in(out.view());
    const PathSummary decoded = PathSummary::decode(in, likely);
    RC_ASSERT(in.done());
    RC_ASSERT(decoded.end.depth == summary.end.depth && decoded.end.at_ns == summary.end.at_ns);
    RC_ASSERT(std::ranges::equal(
        decoded.outliers(), summary.outliers(), [](const Outlier& a, const Outlier& b) {
          return a.what == b.what && a.kind == b.kind && a.op == b.op &&
                 a.end.at_ns == b.end.at_ns && a.earlier_runs == b.earlier_runs &&
                 a.earlier_excess_ns == b.earlier_excess_ns && a.span_ns == b.span_ns;
        }));
    RC_ASSERT(decoded.lost_after_ns(-1) == summary.lost_after_ns(-1));
    ByteReader again(out.view());
    RC_ASSERT(PathSummary::decode(again, likely).shares_outliers(decoded));
  }
}

TEST(PathSummary, ACopyDoesNotSeeLaterOutliers) {
  PathSummary summary;
  summary.add({{.duration_ns = 9}}, {});
  const PathSummary copy = summary;
  summary.add({.what = {.duration_ns = 5}, .end = {1, 1}}, {});
  EXPECT_EQ(copy.outliers().size(), 1);
  EXPECT_EQ(summary.outliers().size(), 2);
}

TEST(Stalls, KeepTheMostExcessOfEachKind) {
  const Stall relay{CauseKind::relay, NodeId{1}, NodeId{1}, 50, 10};
  const Stall message{CauseKind::message, NodeId{2}, NodeId{3}, 30, 0};
  Stalls stalls;
  stalls.add(Stall{CauseKind::relay, NodeId{4}, NodeId{4}, 100, 90});
  stalls.add(message);
  stalls.add(relay);
  stalls.add(Stall{CauseKind::message, NodeId{5}, NodeId{6}, 35, 20});
  ByteWriter out;
  stalls.encode(out);
  ByteReader in(out.view());
  EXPECT_TRUE(std::ranges::equal(Stalls::decode(in).all(), std::vector{relay, message}));
}

RC_GTEST_PROP(PathSummaryStream, CarriesEachSummaryAndRepeatsNoOutliers, ()) {
  PathSummaryStream sender;
  PathSummaryStream receiver;
  PathSummary summary;
  PathSummary likely;
  for (std::uint64_t depth = 1; depth < 50; ++depth) {
    summary.end = {depth, 1};
    const bool changed = one_in(4);
    if (changed && one_in(4)) {
      summary = {};
    } else if (changed) {
      summary.add({.what = {.duration_ns = between(1, 100)}, .end = summary.end}, {});
    }
    const bool newcomer = one_in(8);
    if (newcomer) {
      sender.restart();
      receiver = {};
    }
    // Other streams share `likely`.
    if (one_in(2)) likely = {};
    ByteWriter out;
    sender.encode(summary, out);
    RC_ASSERT(changed || newcomer || out.size() == 4U);
    ByteReader in(out.view());
    ByteWriter sent;
    ByteWriter received;
    summary.encode(sent);
    receiver.decode(in, likely).encode(received);
    RC_ASSERT(in.done() && received.str() == sent.str());
  }
}

TEST(PathSummaryStream, ANewOutlierCostsLittleMoreThanItsOwnBytes) {
  PathSummaryStream sender;
  PathSummaryStream receiver;
  PathSummary summary;
  PathSummary likely;
  for (std::uint64_t depth = 1; depth <= PathSummary::kMaxOutliers; ++depth) {
    summary.add({.what = {.duration_ns = 5}, .kind = KindId{depth}, .end = {depth}}, {});
    ByteWriter out;
    sender.encode(summary, out);
    // The outlier, the position, the form and length, and the rest of a word.
    EXPECT_LE(out.size(), 17 + 3 + 3 + 7);
    ByteReader in(out.view());
    EXPECT_TRUE(std::ranges::equal(receiver.decode(in, likely).outliers(), summary.outliers(), {},
                                   &Outlier::kind, &Outlier::kind));
  }
}

TEST(PathSummaryStream, RefusesWordsThatItNeverHadAndOutliersThatAreTooLong) {
  const auto decode_after_two_words = [](std::size_t kept_words, std::size_t more_bytes) {
    ByteWriter out;
    out.bytes(std::string(3, 0));
    out.varint(2 * (16 + 1));
    out.bytes(std::string(16 + 3, 0));
    out.varint(2 * (PathSummary::kMaxBytes + 1 + kept_words));
    out.text(std::string(more_bytes, 0));
    ByteReader in(out.view());
    PathSummaryStream receiver;
    PathSummary likely;
    while (!in.done()) receiver.decode(in, likely);
  };
  EXPECT_NO_THROW(decode_after_two_words(2, PathSummary::kMaxBytes - 16));
  EXPECT_THROW(decode_after_two_words(2, PathSummary::kMaxBytes - 15), Malformed);
  EXPECT_THROW(decode_after_two_words(3, 0), Malformed);
}

}  // namespace
}  // namespace lastin
