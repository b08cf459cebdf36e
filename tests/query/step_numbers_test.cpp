// Made-up programs, through the recorder of facts into a real store, and the numbers that their
// steps are read by.
#include <gtest/gtest.h>

#include <cstdlib>
#include <sstream>
#include <thread>

#include "agent/facts/fact_recorder.h"
#include "query/commands/compare/compare.h"
#include "query/commands/experiment/experiment.h"
#include "query/commands/export/list.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/commands/why/explain.h"
#include "query/commands/why/run_summary.h"
#include "query/live/catalog.h"
#include "query/read/sweep.h"
#include "query/steps/step_source.h"
#include "record/call_tree.h"
#include "store/reader/store.h"
#include "store/writer/shipper.h"
#include "support/built_files.h"

namespace lastin::query {
namespace {

constexpr std::string_view kSetUp = "main:4 > relax:6 > MPI_Allreduce";

// Drops what comes while the collectors are `down`, as a writer with full buffers does.
class Outage final : public RecordSink {
 public:
  void open(BarrierId barrier, const BarrierInfo& info) override { shipper->open(barrier, info); }
  void append(BarrierId barrier, Record record) override {
    if (down) return drop(barrier, record.generation, "the collectors were down");
    shipper->wait_for_room();
    shipper->append(barrier, std::move(record));
  }
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override {
    shipper->drop(barrier, generation, reason);
  }
  void close(BarrierId barrier, const std::string& failure) override {
    shipper->close(barrier, failure);
  }
  void add_facts(const std::string& log, const std::string& piece) override {
    shipper->add_facts(log, piece);
  }
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/,
                   const NodeSet& /*missing*/) override {}
  void silent(const Silence& /*silence*/) override {}

  std::unique_ptr<Shipper> shipper;
  bool down = false;
};

class StepNumbers : public testing::Test {
 protected:
  enum class Fate : std::uint8_t { saved, unstored, unwalked, overwritten };

  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    cache = folder_ + "-cache";
    setenv("XDG_CACHE_HOME", cache.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): none runs yet.
    const RunInfo run{RunId{7}, "model", 1, 2, {{"h", NodeSet::of_range({}, NodeId{1})}}, true};
    recording_.emplace(StoreAddress{folder_}, built_file("lastin"));
    recording_->begin(run);
    sink_.shipper = start_shipper({run, {}, recording_->collectors(), recording_->key()});
    recorder_.open(kWorld, {"world", run.hosts[0].nodes});
    call("main:2 > MPI_Barrier", kMilli);
  }
  void TearDown() override {
    reader.reset();
    sink_.shipper.reset();
    recording_.reset();
    std::filesystem::remove_all(folder_);
    std::filesystem::remove_all(cache);
  }

  void call(std::string_view path, Nanos work_ns, Fate fate = Fate::saved) {
    const Record record{.generation = std::exchange(next, next + 1),
                        .triggered_ns = now_ns_ += work_ns,
                        .duration_ns = work_ns,
                        .ready_last = NodeId{path == kSetUp ? 1U : 0U},
                        .cause = std::exchange(next_cause, {}),
                        .chains = std::exchange(next_chains, {}),
                        .call = Label(path)};
    sink_.down = fate == Fate::unstored;
    if (fate == Fate::overwritten) {
      recorder_.drop(barriers_.back(), record.generation, std::string(kOverwritten));
    } else if (fate == Fate::unwalked) {
      recorder_.drop_unfinished(barriers_.back(), record, "its path was overwritten");
    } else {
      recorder_.append(barriers_.back(), record);
    }
    save_facts(false);
  }
  // `work` makes its calls.
  void marked_step(std::uint64_t number, const std::function<void()>& work) {
    const Markers all{NodeSet::of_range({}, NodeId{1}), all.ranks};
    if (!std::exchange(marks_, true))
      sink_.add_facts(std::string(kFactsLog), encode_facts({.at_ns = now_ns_, .markers = {all}}));
    const BarrierId barrier = barriers_.back();
    MarkedStep step{Generation{number}, now_ns_, 0,
                    Label(barrier == kWorld ? "world" : std::to_string(raw(barrier))), next};
    work();
    step.end_ns = now_ns_;
    step.last = Generation{raw(next) - 1};
    step.end = MarkedStep::End::with_last;
    sink_.add_facts(all.log(), encode_marked_steps({&step, 1}));
  }
  // The calls go there from now on.
  void move_to(BarrierId barrier) {
    recorder_.open(barriers_.emplace_back(barrier),
                   {std::to_string(raw(barrier)), NodeSet::of_range({}, NodeId{1})});
    next = {};
  }
  // 200 steps, of which 101 to 130 meet that fate.
  void run_model(Fate fate) {
    for (std::uint64_t n = 1; n <= 200; ++n) {
      const Fate its = n > 100 && n <= 130 ? fate : Fate::saved;
      firsts[n] = next;
      call("main:8 > cfl:3 > MPI_Allreduce", 100 * kMilli, its);
      call("main:9 > halo:5 > MPI_Barrier", kMilli, its);
      if (n % 5 == 0) call("main:12 > output:4 > MPI_Allgather", kMilli, its);
    }
    end();
  }
  void turn(std::string_view path, int turns, Nanos each_ns) {
    for (int n = 0; n < turns; ++n) call(path, each_ns);
  }
  // Steps with a solver, of which the 70th is slow.
  void run_steps(std::uint64_t first, std::uint64_t last, std::uint64_t marked_from = 0) {
    for (std::uint64_t n = first; n <= last; ++n) {
      firsts[n] = next;
      const auto work = [&] {
        call("main:8 > cfl:3 > MPI_Allreduce", (n == 70 ? 400 : 100) * kMilli);
        turn("main:9 > solve:4 > MPI_Allreduce", 9 + static_cast<int>(n % 3), 20 * kMicro);
      };
      marked_from > 0 ? marked_step(marked_from + n, work) : work();
    }
  }
  // Each op lies in a routine of its own, which its caller calls from `main`.
  void save_callers(const std::map<std::string, std::pair<std::string, Nanos>>& callers_and_work) {
    CallTreeBuilder all;
    for (const auto& [op, where] : callers_and_work) {
      const std::uint64_t key = hash_name(op);
      const std::uint32_t main = all.frame({0, all.name("main"), hash_name(where.first)});
      const std::uint32_t caller = all.frame({main, all.name(where.first), key});
      const CallTree::Site from{all.frame({caller, all.name(op), 1})};
      const CallTree::Site to{all.frame({caller, all.name(op), 2})};
      all.tree.ops.push_back({key, stored_hash(Label(op)), 0, from, to});
      all.tree.uses.push_back({key, 1, where.second});
    }
    all.tree.to_ns = now_ns_;
    sink_.add_facts(std::string(kCallTreeLog), encode_call_tree(all.tree));
  }
  void link_marks() { recorder_.may_mark(NodeId{1}); }
  // While the run goes on.
  Source main_steps_so_far() {
    save_facts(true);
    reader = open_store({folder_});
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      const auto run = std::make_shared<const RunInfo>(reader->find_run("").info);
      if (std::optional<Source> steps = find_steps(*reader, run)) return *steps;
    }
  }
  void end() {
    call("main:20 > MPI_Barrier", kMilli);
    save_facts(true);
    for (const BarrierId barrier : barriers_) recorder_.close(barrier, "");
    ASSERT_EQ(sink_.shipper->finish().undelivered, 0U);
    reader = open_store({folder_});
  }

  Source named(const StepChoice& choice) { return cut_steps(*reader, "", choice, std::nullopt); }
  Source recorded(std::string_view name = "step") { return open_barrier(*reader, "", name); }
  static Generation first_of(const Source& steps, std::uint64_t number) {
    return why(steps, Generation{number}).record.step.value().first;
  }
  static std::string words_on(const Source& steps, std::uint64_t number) {
    try {
      return explain(steps, why(steps, Generation{number})).headline;
    } catch (const Unsure& doubt) {
      return std::string("Unsure: ") + doubt.what();
    }
  }

  std::unique_ptr<Reader> reader;
  std::string cache;
  Generation next{};
  std::optional<Cause> next_cause;
  std::vector<Chain> next_chains;
  std::map<std::uint64_t, Generation> firsts;  // Of the model's own steps.

 private:
  void save_facts(bool at_once) {
    if (const std::optional<Facts> facts = recorder_.take(now_ns_, at_once))
      sink_.add_facts(std::string(kFactsLog), encode_facts(*facts));
  }

  static constexpr BarrierId kWorld{1};
  std::string folder_ = testing::TempDir() + "lastin-steps-XXXXXX";
  std::optional<Recording> recording_;
  Outage sink_;
  agent::FactRecorder recorder_{[this]() -> RecordSink& { return sink_; }};
  std::vector<BarrierId> barriers_{kWorld};
  Nanos now_ns_ = 0;
  bool marks_ = false;
};

TEST_F(StepNumbers, CountedCallsCarryAReadersCountOverDroppedGenerations) {
  run_model(Fate::unstored);
  const Source steps = named({"halo", Generation{1001}});
  EXPECT_EQ(first_of(steps, 1099), firsts[99] + 1);
  EXPECT_EQ(why(steps, Generation{1115}).state, State::dropped);
  EXPECT_EQ(first_of(steps, 1131), firsts[131] + 1);
  EXPECT_EQ(steps.progress().end, Generation{1201});
  EXPECT_EQ(steps.progress().doubt, "");
  EXPECT_EQ(first_of(named({"output"}), 30), firsts[150] + 2);
}

TEST_F(StepNumbers, StepsThatNobodyCountedHaveNoNumberUntilAReaderGivesOne) {
  run_model(Fate::overwritten);
  const Source steps = named({"output"});
  EXPECT_EQ(first_of(steps, 19), firsts[95] + 2);
  EXPECT_EQ(why(steps, Generation{20}).state, State::dropped);
  const std::string words = words_on(steps, 21);
  EXPECT_TRUE(words.starts_with(fmt::format("Unsure: generations {} to {} of world were dropped",
                                            raw(firsts[101]), raw(firsts[131]) - 1)))
      << words;
  EXPECT_NE(words.find(fmt::format("--first-generation {} ", raw(firsts[131]))), words.npos);
  EXPECT_EQ(first_of(named({"output", Generation{27}, firsts[131]}), 30), firsts[150] + 2);
  EXPECT_THROW(named({"output", Generation{1}, firsts[101]}), Unsure);
  EXPECT_THROW(named({"chemistry"}), NotFound);
}

TEST_F(StepNumbers, GenerationsThatCouldNotBeWalkedAreCounted) {
  run_model(Fate::unwalked);
  for (const Source& steps : {recorded(), named({"cfl"})}) {
    EXPECT_EQ(why(steps, Generation{115}).state, State::dropped);
    EXPECT_EQ(first_of(steps, 131), firsts[131]);
    EXPECT_EQ(words_on(steps, 150).find("lost generations"), std::string::npos);
  }
}

TEST_F(StepNumbers, AfterGenerationsThatTheAgentNeverSawNoNumberIsTrusted) {
  run_model(Fate::overwritten);
  EXPECT_EQ(words_on(recorded(), 99).find("lost generations"), std::string::npos);
  EXPECT_NE(
      words_on(recorded(), 150).find("may not be the model's: lastin lost generations in step 100"),
      std::string::npos);
  EXPECT_TRUE(words_on(named({"cfl"}), 150).starts_with("Unsure"));
}

TEST_F(StepNumbers, TheLoopAfterALongSetUpHasItsOwnStepsAndIsTheDefault) {
  turn(kSetUp, 500, 20 * kMilli);
  run_steps(1, 200);
  end();
  const Source main = open_main_barrier(*reader, "", "");
  ASSERT_EQ(main.barrier(), "step@main:8");
  EXPECT_EQ(open_job_barrier(*reader, "", kStep).barrier(), main.barrier());
  EXPECT_EQ(main.progress().saved, 200U);
  EXPECT_TRUE(main.progress().closed);
  for (const auto& [number, first] : firsts)
    EXPECT_EQ(first_of(recorded("step@main:8"), number), first);
  EXPECT_TRUE(words_on(main, 70).starts_with("Step 70 of step@main:8 took 400 ms, 300 ms more"));
  EXPECT_EQ(runs(*reader, "").items.at(0)["loops"], Json({"step@main:8", "step"}));

  EXPECT_EQ(compare_all(std::vector{recorded()}, std::vector{main}, 1, {}).items.size(), 1U);

  EXPECT_EQ(recorded().progress().saved, 500U);
  EXPECT_EQ(why(recorded(), Generation{500}).record.duration_ns, 20 * kMilli);
  EXPECT_EQ(why(recorded(), Generation{500}).record.ready_last, NodeId{1});
  for (const std::uint64_t number : {70, 600}) {
    EXPECT_NE(words_on(recorded(), number)
                  .find("a later loop, of 200 steps in 20.3 s, is read as `step@main:8`"),
              std::string::npos)
        << words_on(recorded(), number);
  }
}

TEST_F(StepNumbers, AShortLoopAfterTheSetUpIsNamedAtTheEnd) {
  turn(kSetUp, 500, 20 * kMilli);
  run_steps(1, 20);
  end();
  EXPECT_EQ(recorded("step@main:8").progress().saved, 20U);
  std::string lines;
  write_run_summary(*reader, "", "", [&](std::string_view text) { lines += text; });
  EXPECT_NE(lines.find("lastin: a later loop, of 20 steps"), std::string::npos) << lines;
}

TEST_F(StepNumbers, MarksAreTheStepsHoweverLongTheSetUpLasts) {
  link_marks();
  turn(kSetUp, 1'500, 200 * kMilli);
  ASSERT_EQ(main_steps_so_far().barrier(), "step@main:4");
  EXPECT_THROW(recorded(), NoStepsYet);
  const Record shown = why(recorded("step@main:4"), Generation{7}).record;
  run_steps(1, 100, 1000);
  end();
  EXPECT_EQ(open_main_barrier(*reader, "", "").barrier(), "step");
  EXPECT_EQ(first_of(recorded(), 1001), firsts[1]);
  EXPECT_EQ(recorded().progress().saved, 100U);
  EXPECT_EQ(why(recorded("step@main:4"), Generation{7}).record, shown);
}

TEST_F(StepNumbers, AProgramWhoseMarksAreSwitchedOffHasItsLoopUnderBothNames) {
  link_marks();
  run_steps(1, 100);
  ASSERT_EQ(main_steps_so_far().barrier(), "step@main:8");
  EXPECT_EQ(runs(*reader, "").items.at(0)["loops"], Json({"step@main:8"}));
  end();
  for (const char* name : {"step", "step@main:8"})
    EXPECT_EQ(first_of(recorded(name), 70), firsts[70]);
}

TEST_F(StepNumbers, MarksNumberTheLoopAfterASetUp) {
  turn(kSetUp, 500, 20 * kMilli);
  run_steps(1, 100, 1000);
  end();
  EXPECT_EQ(first_of(recorded("step@lastin_step"), 1001), firsts[1]);
  EXPECT_EQ(recorded("step@lastin_step").progress().end, Generation{1101});
}

TEST_F(StepNumbers, MarkedStepsAreListedThroughEachBarrierThatTheyMoveTo) {
  for (std::uint64_t n = 1; n <= 60; ++n) {
    if (n == 21 || n == 41) move_to(BarrierId{100 + n});
    marked_step(2 * n, [&] { call("main:8 > cfl:3 > MPI_Allreduce", 100 * kMilli); });
  }
  end();
  EXPECT_EQ(stretches_of(recorded(), {}).size(), 3U);
  for (const bool follow : {false, true}) {
    std::stringstream lines;
    list(recorded(), {.format = ListFormat::json, .follow = follow},
         [&](std::string_view text) { lines << text; });
    std::uint64_t number = 2;
    for (std::string line; std::getline(lines, line); ++number) {
      const Json step = Json::parse(line);
      ASSERT_EQ(step["generation"], number);
      EXPECT_EQ(step["state"], number % 2 == 0 ? "saved" : "dropped") << number;
    }
    EXPECT_EQ(number, 121U);
  }
  EXPECT_EQ(why(recorded(), Generation{41}).state, State::dropped);
}

TEST_F(StepNumbers, MarksComeTooLateInALoopThatHasItsNumbers) {
  run_steps(1, 100);
  run_steps(101, 150, 1000);
  call("main:12 > output:4 > MPI_Allgather", kMilli);
  run_steps(151, 200, 1000);
  end();
  EXPECT_EQ(first_of(recorded(), 200), firsts[200]);
  EXPECT_EQ(first_of(recorded(), 1200), firsts[200]);
}

TEST_F(StepNumbers, ASetUpThatIsTooFastForStepsLeavesTheNameToTheMainLoop) {
  turn(kSetUp, 30'000, 5 * kMicro);
  run_steps(1, 100);
  end();
  EXPECT_EQ(first_of(recorded(), 70), firsts[70]);
}

TEST_F(StepNumbers, ALongOutputChangesNeitherTheNumbersNorTheDefault) {
  for (const std::uint64_t first : {1, 101, 201}) {
    run_steps(first, first + 99);
    turn("main:12 > output:4 > MPI_Allgather", 300, 100 * kMilli);
  }
  end();
  const Source main = open_main_barrier(*reader, "", "");
  ASSERT_EQ(main.barrier(), "step");
  for (const auto& [number, first] : firsts) EXPECT_EQ(first_of(main, number), first);
  EXPECT_TRUE(rival_loops(main).empty());
}

TEST_F(StepNumbers, AnIndexChangesNoAnswerEvenIfItIsDamaged) {
  for (std::uint64_t n = 1; n <= 2'200; ++n) {
    const Fate fate = n > 1'500 && n <= 1'510 ? Fate::unstored : Fate::saved;
    call("main:8 > cfl:3 > MPI_Allreduce", (n % 700 == 0 ? 400 : 100) * kMilli, fate);
    turn("main:9 > solve:4 > MPI_Allreduce", 32 + static_cast<int>(n % 3), 20 * kMicro);
  }
  end();
  const auto sum = [&](int level) {
    const Source steps = recorded();
    const SpanSums sums =
        sum_span(steps, resolve(steps, {}).settled, Detail::with_chains, SummaryPart::paths, level);
    return std::pair(sums.steps, sums.tallies);
  };
  const auto scanned = sum(kEntriesOnly);
  EXPECT_EQ(std::tuple(scanned.first.saved, scanned.first.slow), std::tuple(2'189U, 3U));
  EXPECT_EQ(sum(kTopLevel), scanned);
  EXPECT_EQ(recorded().summaries({0, 0}, 16).size(), 2U);
  EXPECT_EQ(sum(kTopLevel), scanned);
  std::size_t files = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(cache)) {
    if (!file.is_regular_file()) continue;
    ++files;
    std::filesystem::resize_file(file, file.file_size() / 2);
  }
  EXPECT_GT(files, 2U);
  EXPECT_EQ(sum(kTopLevel), scanned);
}

TEST_F(StepNumbers, ABriefLoopAtTheEndGivesNoSteps) {
  run_steps(1, 200);
  turn("main:12 > output:4 > MPI_Allgather", 100, kMilli);
  end();
  EXPECT_EQ(recorded().progress().saved, 200U);
  EXPECT_TRUE(rival_loops(recorded()).empty());
}

TEST_F(StepNumbers, AStepIsPutDownToTheRoutineWhoseOpsTogetherLostMore) {
  const auto lose = [&](CauseKind kind, const char* op, Nanos lost_ms) {
    next_cause = {kind, {}, {}, Label(op), (10 + lost_ms) * kMilli, 10 * kMilli};
    if (lost_ms == 0) next_cause.reset();
    call(std::string("main:8 > ") + op + ":1 > MPI_Allreduce", (10 + lost_ms) * kMilli);
  };
  const std::map<std::uint64_t, Nanos> paused_ms{{20, 40}, {30, 200}, {40, 40}};
  for (std::uint64_t n = 1; n <= 60; ++n) {
    marked_step(n, [&] {
      lose(CauseKind::relay, "halo", paused_ms.contains(n) ? paused_ms.at(n) : 0);
      for (const char* op : {"advect", "mix"}) lose(CauseKind::op, op, n == 40 ? 35 : 0);
      for (const char* op : {"gather", "pack", "write"})
        lose(CauseKind::op, op, n == 20 || n == 30 ? 30 : 0);
    });
  }
  save_callers({{"advect", {"ocean", 9}},
                {"mix", {"ocean", 9}},
                {"gather", {"output", 1}},
                {"pack", {"output", 1}},
                {"write", {"output", 1}}});
  end();
  const Source steps = recorded();
  std::map<std::uint64_t, Json> leading;
  const Ranking slowest = top({&steps, 1}, {.limit = 3});
  for (const Json& row : slowest.items)
    leading[row["generation"]] = row.value("leading_routine", Json());
  EXPECT_EQ(leading.at(20), Json({{"routine", "output"}, {"excess_ns", 90 * kMilli}, {"ops", 3}}));
  EXPECT_EQ(leading.at(30), Json()) << "the pause was longer";
  EXPECT_EQ(leading.at(40), Json()) << "most of any step is no answer";
  EXPECT_NE(top_text(slowest, By::step, "rank").find("output (3 ops), +90.0 ms"),
            std::string::npos);
  EXPECT_TRUE(explain(steps, why(steps, Generation{20}))
                  .cause.starts_with("The routine that took longer is output (3 ops), +90.0 ms. "
                                     "The largest single cause is rank 0"));
}

// Step 20 has most of it, though each of its generations has less than one of step 30's.
TEST_F(StepNumbers, AnOpsStepsAreRankedByItsTimeInAllTheirGenerations) {
  for (std::uint64_t n = 1; n <= 60; ++n) {
    marked_step(n, [&] {
      for (int turn = 0; turn < (n == 20 ? 9 : 3); ++turn) {
        const Nanos work_ns = (n == 30 && turn == 0 ? 40 : 10) * kMilli;
        next_chains = {{{{.op = Label("relax"), .duration_ns = work_ns}}}};
        call("main:8 > solve:3 > MPI_Allreduce", work_ns);
      }
      if (n != 40) return;
      next_cause = {.op = Label("output (seldom run)"), .duration_ns = 5 * kMilli};
      next_chains = {{{{.op = Label("write"), .duration_ns = 5 * kMilli}}}};
      call("main:9 > output:3 > MPI_Barrier", 5 * kMilli);
    });
  }
  end();
  const Source steps = recorded();
  const auto steps_of = [&](const char* op) {
    std::ostringstream rows;
    for (const Json& row :
         top({&steps, 1}, {.filter = {.op = op, .on_path = true}, .limit = 3}).items)
      rows << row["generation"] << ' ' << row["cause"]["excess_ns"].get<Nanos>() / kMilli << ';';
    return rows.str();
  };
  EXPECT_EQ(steps_of("relax"), "20 90;30 60;1 30;");
  EXPECT_EQ(steps_of("output (seldom run)"), "40 5;");
}

TEST_F(StepNumbers, TheNextSlowStepIsAnyThatTookATenthLongerThoughJitterExplainsIt) {
  for (std::uint64_t n = 1; n <= 3'000; ++n) {
    const auto work_ms = static_cast<Nanos>(100 + hash_name(std::to_string(n * n)) % 61);
    marked_step(n, [&] { call("main:8 > MPI_Allreduce", work_ms * kMilli); });
  }
  end();
  const Source steps = recorded();
  std::optional<Generation> last;
  std::size_t explained = 0;
  for (Generation step{1'000}; step < Generation{1'100}; step = step + 1) {
    const Record record = why(steps, step).record;
    if (10 * record.duration_ns <= 11 * record.usual_ns.value()) continue;
    explained += is_slow(record) ? 0 : 1;
    if (last) {
      EXPECT_EQ(next_slow(steps, *last, Direction::forward), step);
      EXPECT_EQ(next_slow(steps, step, Direction::back), last);
    }
    last = step;
  }
  EXPECT_GT(explained, 3U);
}

TEST_F(StepNumbers, ARankingTellsHowManyStepsNameARankThatIsLateInAll) {
  for (std::uint64_t n = 1; n <= 150; ++n) {
    marked_step(n, [&] {
      const Nanos work_ns = (n % 50 == 0 ? 90 : 20) * kMilli;
      next_cause = {.node = NodeId{1},
                    .peer = NodeId{1},
                    .op = Label("ice"),
                    .duration_ns = work_ns,
                    .typical_ns = 10 * kMilli};
      call("main:8 > MPI_Allreduce", work_ns);
    });
  }
  end();
  const Source steps = recorded();
  const Json row = top({&steps, 1}, {.by = By::node}).items.at(0);
  const std::size_t listed =
      top({&steps, 1}, {.filter = {.node = NodeId{1}}, .limit = 1'000}).items.size();
  EXPECT_GT(row["steps"], listed);
  EXPECT_EQ(row["named_steps"], listed);
}

// A step sums the runs of an op into one cause, which has room for one file.
TEST_F(StepNumbers, EachFileThatAnOpWaitedForInAStepIsRankedWithThatStep) {
  using Waits = std::array<std::pair<const char*, Nanos>, 2>;
  const std::map<std::uint64_t, Waits> slow = {{20, {{{"/a", 300}, {"", 0}}}},
                                               {30, {{{"/a", 200}, {"/b", 200}}}},
                                               {40, {{{"", 500}, {"/a", 100}}}},
                                               {50, {{{"/c", 50}, {"/b", 150}}}}};
  for (std::uint64_t n = 1; n <= 60; ++n) {
    marked_step(n, [&] {
      for (const auto& [path, wait_ms] : slow.contains(n) ? slow.at(n) : Waits{}) {
        const Nanos work_ns = (10 + wait_ms) * kMilli;
        if (wait_ms > 0) {
          next_cause = {.op = Label("write"),
                        .duration_ns = work_ns,
                        .typical_ns = 10 * kMilli,
                        .file = *path != 0 ? SlowFile{Label(path), 100} : SlowFile{}};
        }
        call("main:8 > write:3 > MPI_Allreduce", work_ns);
      }
    });
  }
  end();
  for (const char* barrier : {"world", "step"}) {
    const Source source = recorded(barrier);
    std::ostringstream rows;
    for (const Json& row : top({&source, 1}, {.by = By::file}).items)
      rows << row["file"] << ' ' << row["steps"] << ' ' << row["lost_ns"].get<Nanos>() / kMilli
           << ';';
    EXPECT_EQ(rows.str(), R"("/a" 3 600;"/b" 2 350;"/c" 1 50;)") << barrier;
  }
}

}  // namespace
}  // namespace lastin::query
