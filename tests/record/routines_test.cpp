#include "record/routines.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <sstream>

#include "base/error.h"

namespace lastin {
namespace {

// Ops between stacks such as "main:3 step:7 halo:1", which may end in the region that begins there.
class ModelProgram {
 public:
  void op(std::string_view name, const std::string& from, const std::string& to,
          Nanos work_ns = kSecond, const std::string& region = "", std::uint64_t runs = 100) {
    CallTree& tree = builder_.tree;
    const std::uint64_t key = tree.ops.size() + 1;
    const CallTree::Op added{
        key,         stored_hash(Label(name)), stored_hash(call_at(to)), site(from), site(to),
        site(region)};
    tree.ops.push_back(added);
    tree.uses.push_back({key, runs, work_ns});
    tree.to_ns = 100 * kSecond;
  }
  static Label call_at(const std::string& stack) { return Label("MPI_Wait in " + stack); }
  [[nodiscard]] CallTree piece() const { return decode_call_tree(encode_call_tree(builder_.tree)); }
  [[nodiscard]] Routines routines() const { return Routines(std::vector{piece()}); }

 private:
  CallTree::Site site(const std::string& stack) {
    CallTree::Site added;
    std::istringstream words(stack);
    for (std::string word; words >> word;) {
      const std::size_t line = word.find(':');
      if (line == std::string::npos) return {added.frame, builder_.name(word)};
      added.frame = builder_.frame(
          {added.frame, builder_.name(word.substr(0, line)), std::stoul(word.substr(line + 1))});
    }
    return added;
  }

  CallTreeBuilder builder_;
};

std::string homes_of(Routines routines, const Label& op, Nanos from_ns = 0,
                     Nanos to_ns = 100 * kSecond) {
  std::vector<std::string> parts;
  for (const auto& [routine, share] : routines.parts_of(op, from_ns, to_ns)) {
    parts.push_back(fmt::format("{}{}", fmt::join(routines.names_down_to(routine), " "),
                                share < 1 ? fmt::format(" {:.2f}", share) : ""));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

TEST(Routines, AnOpIsInTheDeepestThatHoldsBothItsEnds) {
  ModelProgram model;
  model.op("inside", "main:1 step:2 advect:3 halo:9", "main:1 step:2 advect:4 halo:9");
  model.op("between", "main:1 step:2 advect:4 halo:9", "main:1 step:5 advect:3 halo:9");
  model.op("first", "", "main:1 step:2 advect:3 halo:9");
  EXPECT_EQ(homes_of(model.routines(), Label("inside")), "main step advect");
  EXPECT_EQ(homes_of(model.routines(), Label("between")), "main step");
  EXPECT_EQ(homes_of(model.routines(), Label("first")), "main");
  EXPECT_EQ(homes_of(model.routines(), ModelProgram::call_at("main:1 step:5 advect:3 halo:9")),
            "main step advect halo");
}

TEST(Routines, ALoopAroundAHaloIsItsCallersAndASolversIsItsOwn) {
  ModelProgram model;
  std::string last = "main:0";
  for (const std::string caller : {"main:1", "main:2 sweeps:5", "main:3 sweeps:5"}) {
    model.op("to halo", last, caller + " halo:1");
    model.op("in halo", caller + " halo:1", last = caller + " halo:2");
    if (caller != "main:1") model.op("sweep", last, caller + " halo:1");
  }
  for (const std::string caller : {"main:6", "main:7"}) {
    model.op("to solver", last, caller + " solver:1");
    model.op("iteration", last = caller + " solver:1", caller + " solver:1");
  }
  model.op("end", last, "main:9");
  EXPECT_EQ(homes_of(model.routines(), Label("sweep")), "main sweeps");
  EXPECT_EQ(homes_of(model.routines(), Label("iteration")), "main solver");
}

TEST(Routines, RegionsNestUnderTheRoutineThatCallsTheTimers) {
  const std::string outer = "main:1 step:2 timer_on:7 physics";
  const std::string inner = "main:1 step:3 ice:4 timer_on:7 growth";
  ModelProgram model;
  model.op("before", "main:0", outer);
  model.op("physics", outer, inner, kSecond, outer);
  model.op("growth", inner, "main:1 step:3 ice:5 timer_off:8", kSecond, inner);
  Routines routines = model.routines();
  EXPECT_EQ(homes_of(routines, Label("physics")), "main step physics");
  EXPECT_EQ(homes_of(routines, Label("growth")), "main step physics ice growth");
  EXPECT_TRUE(routines.all()[routines.parts_of(Label("growth"), 0, 1)[0].routine].is_region);
}

ModelProgram with_shared_packing() {
  ModelProgram model;
  model.op("pack", "main:1 tracers:1 pack:1", "main:1 tracers:1 pack:2", kSecond);
  model.op("mix", "main:1 tracers:1 pack:2", "main:1 tracers:2", 2 * kSecond);
  model.op("pack", "main:2 output:1 pack:1", "main:2 output:1 pack:2", 3 * kSecond, "", 10);
  model.op("write", "main:2 output:1 pack:2", "main:2 output:2", kSecond, "", 10);
  return model;
}

TEST(Routines, OneNameUnderTwoCallersIsDividedAsTheirWorkWasThen) {
  const CallTree early = with_shared_packing().piece();
  const CallTree late{.from_ns = 100 * kSecond,
                      .to_ns = 200 * kSecond,
                      .uses = {{1, 200, 2 * kSecond}, early.uses[2]}};
  const Routines routines(std::vector{early, late, early});
  EXPECT_EQ(homes_of(routines, Label("pack")), "main tracers pack 0.25, main output pack 0.75");
  EXPECT_EQ(homes_of(routines, Label("pack"), 100 * kSecond, 200 * kSecond), "main tracers pack");
}

TEST(Routines, InOneStepItIsDividedAsItsOtherOpsShowThatTheyRan) {
  Routines routines = with_shared_packing().routines();
  PathShares runs;
  runs.at(PathKind::op, {}, Label("mix")).runs = 1;
  routines.note_runs(runs, kSecond);
  EXPECT_EQ(homes_of(routines, Label("pack"), 0, kSecond), "main tracers pack");
  runs.at(PathKind::op, {}, Label("write")).runs = 1;
  routines.note_runs(runs, kSecond);
  EXPECT_EQ(homes_of(routines, Label("pack"), 0, kSecond),
            "main tracers pack 0.03, main output pack 0.97");
}

TEST(Routines, AnOpInNoPieceGoesByItsName) {
  for (const auto& [op, routine] : std::map<std::string, std::string>{
           {"step:80-95 (advect to mix > halo)", "step"},
           {"main:23 > solver:14-12 (sum to sum), from any caller", "solver"},
           {"ale::step (g_comm::begin to MPI_Waitall)", "ale::step"},
           {"loop around step:95 > global_sum:12", "global_sum"},
           {"MPI_Wait in step:80 > halo:17", "halo"},
           {"io::output (seldom run)", "io::output"},
           {"write:3-4 (a to b) and others (seldom run)", "write"},
           {"Model 2D kernel (fast)", "Model 2D kernel (fast)"}}) {
    EXPECT_EQ(homes_of(Routines({}), Label(op)), routine);
  }
  EXPECT_EQ(homes_of(with_shared_packing().routines(), Label("output:3-4 (a to b)")),
            "main output");
}

TEST(CallTree, APieceHasOnlyTheFramesOfItsOps) {
  CallTree tree = with_shared_packing().piece();
  tree.ops.erase(tree.ops.begin(), tree.ops.begin() + 3);
  const CallTree piece = decode_call_tree(encode_call_tree(tree));
  EXPECT_EQ(std::ranges::count(piece.names, "tracers"), 0);
  EXPECT_EQ(homes_of(Routines(std::vector{piece}), Label("write")), "main output");
}

TEST(CallTree, AnyDamageIsRefusedOrHarmless) {
  const std::string whole = encode_call_tree(with_shared_packing().piece());
  std::size_t refused = 0;
  for (std::size_t at = 0; at < whole.size(); ++at) {
    for (const char byte : {'\0', '\1', '\3', '\x7f', '\xff'}) {
      std::string damaged = whole;
      damaged[at] = byte;
      try {
        EXPECT_NE(homes_of(Routines(std::vector{decode_call_tree(damaged)}), Label("pack")), "");
      } catch (const Malformed&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace lastin
