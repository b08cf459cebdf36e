// Sums generations into a record for each time step. An ordinary step is a row, and allocates
// nothing.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "record/columns.h"
#include "record/facts.h"
#include "steps/step_judge.h"
#include "steps/usual_work.h"

namespace lastin {

// Of a generation's duration, what is known not to be all ranks' work.
Nanos faults_of(const Record& record);

// A call's path without the program's way into a library. A driver may enter the same loop from
// several lines.
std::string_view inner_path(std::string_view path);
inline std::string_view inner_path(const Label& call) { return inner_path(call.name()); }

class StepBuilder {
 public:
  struct Begin {
    std::optional<Generation> number;  // Nothing if the step before ends, and none begins.
    // If it begins inside the generation, whose time until then belongs to the step before.
    std::optional<Nanos> at_ns;
    // So long did the ranks that marked it wait for one that did not, on either side of the mark.
    Nanos unplaced_ns = 0;
    Label after{};           // The call that ended the step before at `at_ns`, if no mark did.
    std::string doubt{};     // Why its number may not be the model's.
    std::string unplaced{};  // Why generations are missing that tell where it begins, if any are.
  };
  struct Asked {
    std::size_t site = 0;  // Numbers the calls from 0, in the order in which they turn up.
    const Label& call;
    Generation generation{};
    Nanos start_ns = 0;
    Nanos end_ns = 0;
    const Record* walked = nullptr;
    bool in_earlier_step = false;  // Of the call.
  };
  // Is asked about each generation in turn whether it is a step's first.
  using Cut = std::function<std::optional<Begin>(const Asked&)>;

  // These are called in the steps' order, for each that began.
  struct Output {
    std::function<void(RecordColumns)> saved;
    std::function<void(Generation step, const std::string& reason)> dropped;
    Generation wanted_from{};  // Earlier steps only teach what is usual, and are judged roughly.
  };

  // `begins_at` is each step's Record::call. `members` take the steps, or else all ranks do.
  explicit StepBuilder(std::string_view begins_at, NodeSet members = {})
      : begins_at_(begins_at), members_(std::move(members)) {}

  // What is known of the usual step stays, so an earlier pass without output gives even the first
  // steps something to be compared with.
  void start(Label barrier, Cut cut, std::optional<Output> output);
  [[nodiscard]] bool knows_usual() const { return usual_.full(); }
  // Between two steps: those that follow are cut from that barrier.
  void go_on(Label barrier, Cut cut);

  // It may stop early once `enough` is true.
  void add(const RecordColumns& columns, std::size_t begin, std::size_t end,
           const std::function<bool()>& enough = {});
  // The open step goes on with that barrier. Generations that are not later are passed over.
  void move_to(Label barrier) { moving_to_ = std::move(barrier); }
  void add_dropped(const std::string& reason);
  // The open step goes on until a mark, in a generation that never triggered.
  void add_unrecorded(Nanos until_ns);
  [[nodiscard]] std::optional<Generation> open_step() const {
    return open_ ? std::optional(open_->number) : std::nullopt;
  }
  // Ends the open step, if there is one, with its latest generation.
  void end_step();
  // Hands over the steps that have ended.
  void flush();
  // Ends the last step, without the calls at its end that no earlier step made. If the cuts are
  // `guessed`, a last turn that left the loop before its work is no step, and one that may have
  // says so.
  void finish(bool guessed = false);
  // Whether the open step would have hardly any of its usual time if it ended then.
  [[nodiscard]] bool is_too_soon(Nanos end_ns) const;
  // The loop has made the call at its top once more, and the run went on until then with no other.
  void doubt_if_followed(Nanos until_ns);
  // For a run that was cut short: whether the open step's calls show that it was whole by then.
  [[nodiscard]] bool has_ended() const;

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
    std::optional<Nanos> unexamined_ns;  // As in StepLeg, if it is such a one.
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
  // A step's last call of the loop's barrier, and how often it made that.
  struct LastCall {
    std::size_t site = 0;
    std::uint64_t runs = 0;
    bool operator==(const LastCall&) const = default;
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
  void add_sample(StepLeg& leg, const Record& record);
  [[nodiscard]] bool has_call_of_loop() const;
  [[nodiscard]] bool lacks_its_work(const End& end) const;
  [[nodiscard]] bool is_last_turn_a_step(const End& next, bool alone);
  [[nodiscard]] bool may_be_quiet_step(const Piece& first) const;
  [[nodiscard]] bool is_about_usual(const End& end) const;
  [[nodiscard]] bool is_cut_as_usual() const;
  void close_step();
  void add_row(const OpenStep& step);
  void add_record(bool grew);
  void doubt(std::string_view clause);
  void doubt_last(std::string_view clause);  // Unless it has a weightier one.

  Label barrier_;  // On which the open step began.
  std::optional<Label> moving_to_;
  std::optional<Label> moved_to_;  // Within the open step.
  Label begins_at_;
  NodeSet members_;
  std::array<Nanos, 3> latest_steps_ns_{};
  Label mark_call_{kMarkCall};
  Cut cut_;
  std::optional<Output> output_;
  std::vector<Site> sites_;
  std::map<std::string, std::size_t, std::less<>> site_by_call_;
  UsualStep usual_;
  std::optional<Generation> last_number_;
  std::uint64_t stride_ = 0;  // Marks may count by tens, or in seconds.
  UsualWork usual_work_;

  std::optional<OpenStep> open_;
  std::optional<End> known_end_;     // At its latest call that earlier steps made too,
  std::optional<End> next_end_;      // and at the call after that.
  LastCall last_call_;               // Of the open step,
  LastCall last_known_call_;         // at `known_end_`,
  std::deque<LastCall> last_calls_;  // and of the steps just before it.
  std::vector<StepPhase> phases_;
  std::vector<StepLeg> legs_;
  std::vector<std::shared_ptr<const Record>> samples_;  // StepLeg::sample, by its number.
  std::size_t last_site_ = 0;
  bool splits_ = false;  // Steps end inside generations.
  Longest longest_;
  std::vector<Longest>
      longest_at_ends_;  // As it was at those two ends, once the step is past them.
  RecordColumns out_;
  std::size_t places_from_ = 0;  // Those before it have an older usual step.
};

}  // namespace lastin
