#include "blame/split.h"

#include <algorithm>

#include "support/property.h"

namespace lastin {
namespace {

Blamed among(Nanos excess_us, std::vector<Nanos> peers_us) {
  for (Nanos& one : peers_us) one *= kMicro;
  return split_excess({.excess_ns = excess_us * kMicro, .peers = PeerExcess::of(peers_us)});
}

std::vector<Nanos> some_peers_us() {
  std::vector<Nanos> peers_us(between<std::size_t>(1, 40));
  const Nanos least_us = up_to(1'000'000);
  const Nanos range_us = up_to(1'000'000);
  for (Nanos& one : peers_us) one = least_us + between(0, range_us);
  return peers_us;
}

RC_GTEST_PROP(Split, PartsAddUpWhateverIsKnown, ()) {
  const auto any_ns = [] { return one_in(8) ? *rc::gen::arbitrary<Nanos>() : up_to(kSecond); };
  Lateness run{any_ns(), any_ns(), any_ns(), any_ns()};
  if (!one_in(4)) run.peers = PeerExcess{any_ns(), any_ns(), any_ns()};
  const Blamed parts = split_excess(run);
  Nanos left_ns = std::max<Nanos>(run.excess_ns, 0);
  for (const Nanos part_ns :
       {parts.profiler_ns, parts.off_core_ns, parts.common_ns, parts.own_ns, parts.unknown_ns}) {
    RC_ASSERT(part_ns >= 0);
    left_ns -= part_ns;
  }
  RC_ASSERT(left_ns == 0);
  RC_ASSERT((run.peers ? parts.unknown_ns : parts.own_ns) == 0);
}

RC_GTEST_PROP(Split, ANodeIsNeverChargedWhatEveryPeerLostToo, ()) {
  const std::vector<Nanos> peers_us = some_peers_us();
  const Nanos beyond_us = up_to(1'000'000);
  RC_ASSERT(among(std::ranges::min(peers_us) + beyond_us, peers_us).own_ns <= beyond_us * kMicro);
}

RC_GTEST_PROP(Split, MoreDelayOnALateNodeIsAllItsOwn, ()) {
  const std::vector<Nanos> peers_us = some_peers_us();
  const Nanos late_us = std::ranges::max(peers_us) * 5 / 4 + 1;
  const Nanos more_us = up_to(1'000'000);
  RC_ASSERT(among(late_us + more_us, peers_us).own_ns ==
            among(late_us, peers_us).own_ns + more_us * kMicro);
}

// Whatever those peers truly lost.
RC_GTEST_PROP(Split, PeersThatGiveNoEvidenceNeverAddToANodesCharge, ()) {
  PeerVotes all;
  PeerVotes fewer;
  const Nanos late_ns = 100 * kMilli;
  for (int left = between(1, 20); left > 0; --left) {
    const PeerVote vote = one_in(2) ? PeerVote::on_time() : PeerVote::lost(late_ns);
    all.add(vote);
    fewer.add(one_in(3) ? PeerVote::no_evidence() : vote);
  }
  const Nanos excess_ns = late_ns * between(1, 3);
  const Blamed sure = split_excess({.excess_ns = excess_ns, .peers = all.excess()});
  const Blamed blurred = split_excess({.excess_ns = excess_ns, .peers = fewer.excess()});
  RC_ASSERT(sure.unknown_ns == 0);
  RC_ASSERT(blurred.own_ns <= sure.own_ns);
  RC_ASSERT(blurred.common_ns <= sure.common_ns);
}

TEST(Split, OnePeerWithoutEvidenceDoesNotOutvoteTwo) {
  for (const Nanos theirs_ns : {Nanos{0}, 9 * kMilli}) {
    PeerVotes votes;
    votes.add(PeerVote::lost(theirs_ns), 2);
    votes.add(PeerVote::no_evidence());
    EXPECT_EQ(split_excess({.excess_ns = 9 * kMilli, .peers = votes.excess()}),
              (Blamed{.common_ns = theirs_ns, .own_ns = 9 * kMilli - theirs_ns}));
  }
}

TEST(Split, SlowNodesDoNotHideEachOther) {
  EXPECT_EQ(among(36'000, {29'900, 30'000, 36'000}),
            (Blamed{.common_ns = 30 * kMilli, .own_ns = 6 * kMilli}));
}

TEST(Split, TheLastOfScatteredNodesIsOneOfThem) {
  EXPECT_EQ(among(36'000, {28'000, 31'000, 33'000}), Blamed{.common_ns = 36 * kMilli});
}

TEST(Split, WhatOverAQuarterOfTheNodesWereSparedIsNotCommon) {
  EXPECT_EQ(among(9'000, {0, 0, 9'000, 9'000, 9'000}), Blamed{.own_ns = 9 * kMilli});
  EXPECT_EQ(among(9'000, {0, 9'000, 9'000}), Blamed{.common_ns = 9 * kMilli});
  EXPECT_EQ(among(9'000, {}), Blamed{.own_ns = 9 * kMilli});
}

}  // namespace
}  // namespace lastin
