#include "record/columns.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

RecordColumns three_rows() {
  return {.first = Generation{10},
          .previous_triggered_ns = 1000,
          .triggered_ns = {1500, 9000, 9700},
          .ready_last = {NodeId{1}, NodeId{}, NodeId{5}},
          .place = {0, 0, 1},
          .margin_ns = {64, 0, kNoTime},
          .error_ns = {8, 0, 16},
          .op_ns = {200, 0, 900},
          .tie_ranges = {0, 1, 2},
          .places = {{Label("dot"), 190, 480}, {Label("norm")}},
          .ties = {{9, 9}, {0, 0}, {4, 7}},
          .walked = {{.generation = Generation{11}, .triggered_ns = 9001, .duration_ns = 7501}}};
}

TEST(Columns, AnOrdinaryRowIsOneLinkAndAFold) {
  const Record expected{.generation = Generation{10},
                        .triggered_ns = 1500,
                        .duration_ns = 500,
                        .usual_ns = 480,
                        .ready_last = NodeId{1},
                        .error_ns = 8,
                        .margin_ns = 64,
                        .chains = {{.links = {{.node = NodeId{1},
                                               .op = Label("dot"),
                                               .duration_ns = 200,
                                               .typical_ns = 190,
                                               .delayed_by = DelayedBy::folded}},
                                    .fold = Fold{.total_ns = 300}}}};
  EXPECT_EQ(three_rows().records(0, 1), std::vector{expected});
}

TEST(Columns, AWalkedRecordStandsInForItsRow) {
  EXPECT_EQ(three_rows().records(0, 3).at(1), three_rows().walked[0]);
}

TEST(Columns, ALaterRowHasItsOwnTiesWithoutItsLastNode) {
  const Record record = three_rows().records(2, 3).at(0);
  EXPECT_EQ(record.ties.to_string(), "0,4,6-7");
  EXPECT_EQ(record.duration_ns, 700);
  EXPECT_FALSE(record.margin_ns);
  EXPECT_EQ(record.chains.at(0).fold, Fold{});
}

}  // namespace
}  // namespace lastin
