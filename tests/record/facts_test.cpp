#include "record/facts.h"

#include <gtest/gtest.h>

#include "record/batch.h"

namespace lastin {
namespace {

// Each byte is changed in turn, and the piece is cut at each length.
void expect_refused_or_read(const std::string& piece, auto decode) {
  std::size_t refused = 0;
  for (std::size_t at = 0; at < piece.size(); ++at) {
    std::string changed = piece;
    changed[at] = static_cast<char>(~changed[at]);
    for (const std::string& bytes : {changed, piece.substr(0, at)}) {
      try {
        decode(bytes);
      } catch (const Malformed&) {
        ++refused;
      }
    }
  }
  EXPECT_GE(refused, piece.size());
}

TEST(Facts, ReadAsTheyWereWritten) {
  const NodeSet all = NodeSet::of_range(NodeId{0}, NodeId{7});
  const Facts facts{
      .at_ns = 9 * kSecond,
      .began_ns = kMilli,
      .calls = {"main:4 > MPI_Allreduce"},
      .counts = {{"world", Generation{5}, Generation{90}, kSecond, {{7, 80}, {9, 5}}}},
      .made = {{"world.dup0", "main:2 > MPI_Comm_dup", true}},
      .markers = {{NodeSet::of_range(NodeId{3}, NodeId{3}), all}},
      .may_mark = all,
      .exchanges = {{NodeId{2}, all, kMilli}}};
  EXPECT_EQ(decode_facts(encode_facts(facts)), facts);
  expect_refused_or_read(encode_facts(facts), decode_facts);
}

TEST(Facts, MarkedStepsReadAsTheyWereWritten) {
  using End = MarkedStep::End;
  const std::vector<MarkedStep> steps{
      {Generation{0}, 5, 900, Label("world"), Generation{4}, Generation{9}, End::in_next, 70, 8},
      {Generation{1}, 900, 1'000, Label("world"), Generation{10}, Generation{10}, End::in_next},
      {Generation{kHighestStep}, 2'000, 2'000, Label(kMarkCall), {}, {}, End::with_last, 0, 1}};
  EXPECT_EQ(decode_marked_steps(encode_marked_steps(steps)), steps);
  expect_refused_or_read(encode_marked_steps(steps), decode_marked_steps);
}

TEST(Facts, TimedCallsReadAsTheyWereWritten) {
  const TimedCalls calls{NodeId{4},
                         {{7, 0, "halo:3 > MPI_Wait", 50, {kMicro, kMilli, kMilli, kSecond}},
                          {.index = 9, .first_run = 80, .last = true}}};
  EXPECT_EQ(decode_timed_calls(encode_timed_calls(calls)), calls);
  expect_refused_or_read(encode_timed_calls(calls), decode_timed_calls);
}

TEST(Facts, WhatALongRunDidIsSavedWithItsLink) {
  Link link{.op = Label("output")};
  link.activity = std::make_shared<const Activity>(
      Activity{ThreadState::blocked, {Label("write", "io.f90:4")}, kMilli});
  const Record record{.chains = {{{link}}}};
  const auto read =
      decode_batch(encode_batch({&record, 1})).at(0).chains.at(0).links.at(0).activity;
  ASSERT_NE(read, nullptr);
  EXPECT_EQ(std::tie(read->state, read->stack, read->peers_ns),
            std::tie(link.activity->state, link.activity->stack, link.activity->peers_ns));
}

}  // namespace
}  // namespace lastin
