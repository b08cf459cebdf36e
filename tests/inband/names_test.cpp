#include "inband/names.h"

#include <gtest/gtest.h>

#include "support/fake_post.h"

namespace lastin {
namespace {

TEST(Names, ForgetsOthersNamesPastTheLimitAndAsksAgain) {
  Sorting sorting;
  FakePost root_post(NodeId{0}, sorting);
  FakePost knower_post(NodeId{1}, sorting);
  Names root(root_post);
  Names knower(knower_post);
  const auto ask = [&](std::uint64_t id) {
    knower.define(id, Label(std::to_string(id)));
    ASSERT_EQ(root.find(id, NodeId{1}), nullptr);
    for (const bool query : {true, false}) {
      const Sorting::Letter letter = sorting.take();
      ByteReader in = letter.body();
      query ? knower.on_query(in) : root.on_name(in);
    }
    const Label* const label = root.find(id, NodeId{1});
    ASSERT_NE(label, nullptr);
    EXPECT_EQ(label->name(), std::to_string(id));
  };
  root.define(0, Label("own"));
  for (std::uint64_t id = 1; id <= Names::kMaxLearned + 1; ++id) ask(id);
  ask(1);
  EXPECT_NE(root.find(0, NodeId{1}), nullptr);
}

}  // namespace
}  // namespace lastin
