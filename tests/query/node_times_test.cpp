#include "query/totals/node_times.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lastin::query {
namespace {

// One node's 100 s in steps of 100 ms. From 10 s to 12 s it waits for half of each longer step, and
// from 90 s for 3 s on end.
class BookedTimes : public testing::Test {
 protected:
  BookedTimes() {
    for (Nanos second = 0; second < 100; ++second) {
      OpTotals row{.runs = 10, .work_ns = kSecond};
      if (second == 10 || second == 11) {
        row = {.runs = 5, .work_ns = kSecond / 2, .wait_ns = kSecond / 2};
      }
      if (second >= 90 && second < 93) row = {};
      if (second == 93) row.wait_ns = 3 * kSecond;
      windows_.push_back({second * kSecond, (second + 1) * kSecond, {Label("compute")}, {row}});
    }
  }

  void book(std::size_t second, std::string_view op, OpTotals row) {
    TotalsWindow& window = windows_[second];
    row.op = static_cast<std::uint32_t>(window.ops.size());
    window.ops.emplace_back(op);
    window.rows.push_back(row);
  }
  void expect_times(Nanos from_s, Nanos to_s, double work_s, double wait_s) {
    const NodeTimes times = node_times(
        [&](const TakeWindow& take) { std::ranges::for_each(windows_, take); },
        [&](const TakeWindow& take) { std::for_each(windows_.rbegin(), windows_.rend(), take); }, 1,
        {from_s * kSecond, to_s * kSecond})[0];
    EXPECT_NEAR(times.work_ns / 1e9, work_s, 0.15) << from_s << " s to " << to_s;
    EXPECT_NEAR(times.wait_ns / 1e9, wait_s, 0.15) << from_s << " s to " << to_s;
  }

  std::vector<TotalsWindow> windows_;
};

TEST_F(BookedTimes, StayInPlaceBeforeAWaitThatTheOwnThreadHadToo) {
  book(93, "(main)", {.runs = 1, .wait_ns = 3 * kSecond});
  expect_times(7, 10, 3, 0);
  expect_times(10, 12, 1, 1);
  expect_times(90, 93, 0, 6);
  expect_times(93, 96, 3, 0);
  expect_times(0, 100, 96, 7);
}

TEST_F(BookedTimes, StayInPlaceBeforeASpellInWhichAnotherThreadWorkedToo) {
  for (std::size_t second = 50; second < 58; ++second) {
    book(second, "log", {.runs = 10, .work_ns = kSecond / 2});
  }
  expect_times(6, 9, 3, 0);
  expect_times(10, 12, 1, 1);
}

}  // namespace
}  // namespace lastin::query
