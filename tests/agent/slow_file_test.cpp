#include "agent/stacks/slow_file.h"

#include <gtest/gtest.h>

#include "blame/cause_sum.h"
#include "record/batch.h"

namespace lastin::agent {
namespace {

constexpr Nanos kFileDelayNs = 90 * kMilli;

// A sample every 3 ms. The calls are equally long, and each has the paths that its samples saw.
SlowFile file_among(const std::vector<std::vector<std::string>>& calls, Nanos usual_ns = 0) {
  std::vector<FileSample> samples;
  const Nanos call_ns = kFileDelayNs / std::ssize(calls);
  for (Nanos at_ns = 3 * kMilli / 2; at_ns < kFileDelayNs; at_ns += 3 * kMilli) {
    const auto call = static_cast<std::size_t>(at_ns / call_ns);
    const auto& paths = calls.at(call);
    const auto seen = static_cast<std::size_t>(at_ns % call_ns * std::ssize(paths) / call_ns);
    samples.push_back({at_ns, call + 1, paths.at(seen)});
  }
  return slow_file({samples, kFileDelayNs, kFileDelayNs - usual_ns, usual_ns});
}

TEST(SlowFile, IsTheOneWithMostOfTheDelay) {
  EXPECT_EQ(file_among({{"/a"}}), (SlowFile{Label("/a"), 100}));
  EXPECT_EQ(file_among({{"/a"}, {"/b"}, {"/a"}}), (SlowFile{Label("/a"), 67}));
  EXPECT_EQ(file_among({{"/a"}, {"/b"}, {"/c"}}), SlowFile{});
  EXPECT_EQ(file_among({{""}, {""}, {"/a"}}), SlowFile{});
}

TEST(SlowFile, IsNotTheOneThatTheOpAlwaysWaitsFor) {
  EXPECT_EQ(file_among({{""}, {"/a"}, {"/a"}}, 60 * kMilli), SlowFile{});
}

TEST(SlowFile, IsNotOneThatTookTheDescriptorDuringTheCall) {
  EXPECT_EQ(file_among({{"/a", "/b", "/b"}}).path, Label("/a"));
  EXPECT_EQ(file_among({{"", "/b", "/b"}}), SlowFile{});
}

TEST(SlowFile, NeedsSamplesThatCoverTheDelay) {
  const std::vector<FileSample> samples = {{2 * kMilli, 1, "/a"}, {5 * kMilli, 1, "/a"}};
  EXPECT_TRUE(slow_file({samples, 7 * kMilli, 7 * kMilli}).is_named());
  EXPECT_EQ(slow_file({samples, kFileDelayNs, kFileDelayNs}), SlowFile{});
  EXPECT_EQ(slow_file({std::span(samples).first(1), 4 * kMilli, 4 * kMilli}), SlowFile{});
}

TEST(SlowFile, OfSummedRunsHasOnlyItsOwnPart) {
  std::vector<CauseSum> sums;
  const auto add = [&](const char* path, Nanos delay_ns) {
    add_cause(sums, {{.duration_ns = delay_ns, .file = {Label(path), 100}}});
    return sums.at(0).cause.file;
  };
  add("/a", 30 * kMilli);
  EXPECT_EQ(add("/b", 20 * kMilli), (SlowFile{Label("/a"), 60}));
  EXPECT_FALSE(add("/c", 25 * kMilli).is_named());
  EXPECT_EQ(add("/a", 25 * kMilli), (SlowFile{Label("/a"), 55}));
}

TEST(SlowFile, IsStoredInABatchOfItsOwnVersion) {
  std::vector<Record> records = {{.cause = Cause{}}};
  EXPECT_EQ(encode_batch(records)[0], 2);
  records[0].cause = Cause{.file = {Label("/a\n\xff"), 80}};
  EXPECT_EQ(encode_batch(records)[0], 4);
  EXPECT_TRUE(decode_batch(encode_batch(records)) == records);
}

}  // namespace
}  // namespace lastin::agent
