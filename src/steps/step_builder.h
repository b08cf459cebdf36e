// Sums one barrier's generations into a record for each time step. The agent runs it on what it
// records, and a reader on what is stored. An ordinary step is a row, and allocates nothing.
#pragma once

#include <functional>
#include <map>

#include "record/columns.h"
#include "steps/step_judge.h"
#include "steps/usual_work.h"

namespace lastin {

// Of a generation's duration, what is known not to be all ranks' work.
Nanos faults_of(const Record& record);

// A call's path without the program's way into a library. A driver may enter the same loop from
// several lines.
std::string_view inner_path(const Label& call);

// Ends the last phase of a marked step.
inline constexpr std::string_view kMarkCall = "lastin_step";

class StepBuilder {
 public:
  struct Begin {
    Generation number{};
    // If it begins inside the generation, whose time until then belongs to the step before.
    std::optional<Nanos> at_ns;
    // So long did the ranks that marked it wait for one that did not, on either side of the mark.
    Nanos unplaced_ns = 0;
    Label after{};  // The call that ended the step before at `at_ns`, if no mark did.
  };
  struct Asked {
    std::size_t site = 0;  // Numbers the calls from 0, in the order in which they turn up.
    const Label& call;
    Generation generation{};
    Nanos end_ns = 0;
    const Record* walked = nullptr;
  };
  // Is asked about each generation in turn whether it is a step's first.
  using Cut = std::function<std::optional<Begin>(const Asked&)>;

  // These are called in the steps' order, and leave no gap.
  struct Output {
    std::function<void(RecordColumns)> saved;
    std::function<void(Generation first, std::uint64_t count, const std::string& reason)> dropped;
    std::function<void()> moved{};  // The steps that follow begin on the barrier last moved to.
  };

  // `begins_at` is each step's Record::call.
  StepBuilder(Label barrier, Label begins_at)
      : barrier_(std::move(barrier)), begins_at_(std::move(begins_at)) {}

  // Starts from the barrier's first generation. What is known of the usual step stays, so a pass
  // without output, which learns until knows_usual(), gives even the first steps something to be
  // compared with.
  void start(Cut cut, std::optional<Output> output);
  [[nodiscard]] bool knows_usual() const { return usual_.full(); }

  void add(const RecordColumns& columns);
  // The generations that follow are that barrier's. Those that are not later are passed over.
  void move_to(Label barrier) { moving_to_ = std::move(barrier); }
  // Says why the numbers of the steps from here on may not be the model's, unless they have a
  // reason.
  void doubt(std::string_view clause);
  void add_dropped(const std::string& reason);
  // Ends the last step, without the calls at its end that no earlier step made. If the cuts are
  // `guessed`, a last turn that left the loop before its work is no step, and one that may have
  // says so.
  void finish(bool guessed = false);

 private:
  // A generation, or the part of one that lies on one side of a mark.
  struct Piece {
    std::size_t site = 0;
    Generation generation{};
    Nanos start_ns = 0;
    Nanos end_ns = 0;
    const Label* op = nullptr;
    std::optional<Nanos> op_typical_ns;
    Nanos op_ns = 0;
    NodeId ready_last{};
    Nanos margin_ns = kNoTime;
    Nanos error_ns = 0;
    std::span<const NodeSet::Range> ties;
    const Record* walked = nullptr;
  };
  // What a step's row takes from its longest generation.
  struct Longest {
    Nanos duration_ns = -1;
    std::size_t leg = 0;
    Label op;
    std::optional<Nanos> op_typical_ns;
    Nanos op_ns = 0;
    NodeId ready_last{};
    Nanos margin_ns = kNoTime;
    Nanos error_ns = 0;
    std::vector<NodeSet::Range> ties;
  };
  struct Site {
    Label call;
    bool in_earlier_step = false;
    std::size_t phase = 0;  // Its index in `phases_`, if the open step has it.
    struct Leg {
      std::size_t after = 0;  // The site before.
      std::size_t number = 0;
      std::size_t index = 0;  // In `legs_`, likewise.
    };
    std::vector<Leg> legs;
  };
  struct OpenStep {
    Generation number{};
    Generation first{};
    Generation last{};
    Nanos start_ns = 0;
    Nanos end_ns = 0;
    std::string dropped;
    Nanos unplaced_ns = 0;
  };

  using End = std::pair<Generation, Nanos>;

  std::size_t site_of(const Label& call);
  void add_walked(const Record& record);
  void add_generation(Piece piece);
  void begin_step(Generation number, const Piece& first);
  StepLeg& leg_of(const Piece& piece);
  void add_piece(const Piece& piece);
  [[nodiscard]] bool has_call_of_loop() const;
  [[nodiscard]] bool lacks_its_work(const End& end) const;
  [[nodiscard]] bool is_last_turn_a_step(const End& next, bool alone);
  [[nodiscard]] bool is_about_usual(const End& end) const;
  void close_step();
  void add_row(const OpenStep& step);
  void add_record(bool grew);
  void flush();

  Label barrier_;  // On which the open step began.
  std::optional<Label> moving_to_;
  std::optional<Label> moved_to_;  // Within the open step.
  Label begins_at_;
  Label mark_call_{kMarkCall};
  Cut cut_;
  std::optional<Output> output_;
  std::vector<Site> sites_;
  std::map<std::string, std::size_t, std::less<>> site_by_call_;
  UsualStep usual_;
  UsualWork usual_work_;
  StepJudge judge_;

  std::optional<OpenStep> open_;
  std::optional<End> known_end_;  // At its latest call that earlier steps made too,
  std::optional<End> next_end_;   // and at the call after that.
  std::vector<StepPhase> phases_;
  std::vector<StepLeg> legs_;
  std::size_t legs_known_ = 0;
  std::size_t last_site_ = 0;
  bool splits_ = false;  // Steps end inside generations.
  Longest longest_;
  std::vector<Longest>
      longest_at_ends_;  // As it was at those two ends, once the step is past them.
  RecordColumns out_;
  std::size_t places_from_ = 0;  // Those before it have an older usual step.
};

}  // namespace lastin
