// What the usual time step is made of: medians over a sample of the latest steps.
//
// Where long and short steps take turns, as with sea ice in every second one, each kind has its
// own. Long steps that are fewer than half are no kind: what they add is their cause.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "blame/cause_sum.h"

namespace lastin {

// The generations of one step that end at one call.
struct StepPhase {
  std::size_t site = 0;  // Numbers the call, from 0.
  Generation first{};
  std::uint64_t runs = 0;
  Nanos duration_ns = 0;
};

// Those of a phase that also begin at one call. A solver's first iteration holds all that came
// before the solver, so it is held against other first ones.
struct StepLeg {
  std::size_t number = 0;  // Of the pair of calls, from 0.
  std::size_t site = 0;
  Generation first{};
  std::uint64_t runs = 0;
  Nanos duration_ns = 0;
  Label op;                               // That the last rank arrived from, the latest time,
  Nanos op_ns = 0;                        // and the time of all those ops, where it is known.
  std::shared_ptr<const Record> longest;  // Of those that were walked,
  Nanos longest_ns = -1;                  // and its time in this step.
  std::vector<CauseSum> causes;           // Of all of them.

  std::uint64_t walked_runs = 0;
  Nanos unexamined_ns = 0;  // What those that were not examined took beyond the usual.
  // Some that were not walked, and the samples that were drawn among them.
  struct Unwalked {
    std::uint64_t runs = 0;
    std::uint64_t stood_for = 0;  // What the samples make of that number.
    // The causes, as often as each stands for others, and how many samples have each.
    std::vector<std::pair<Cause, std::uint64_t>> causes;
  };
  Unwalked ordinary;
  Unwalked unexamined;
  // If its ordinary generations are only sampled: the latest such sample, of this step or another.
  std::shared_ptr<const Record> sample;

  // That of `longest`, or null.
  [[nodiscard]] const Chain* chain() const {
    return longest && !longest->chains.empty() ? &longest->chains.front() : nullptr;
  }

  // These are gathered only for a call that most steps do not make.
  std::map<NodeId, Nanos> waited_for_ns;  // How long the others waited for each last rank.
  Nanos alike_ns = 0;                     // In last ranks' ops, before any other rank was done.
  NodeSet busiest;                        // Ranks that had most of a walked generation's path.
  std::uint64_t lone_runs = 0;            // In which the others did little but wait for one rank.
};

// What is known not to be all ranks' work.
inline Nanos fault_ns(const Cause& cause) {
  return cause.kind != CauseKind::op || cause.scope != CauseScope::all ? cause.excess_ns() : 0;
}

class UsualStep {
 public:
  static constexpr std::size_t kSamples = 64;
  static constexpr std::size_t kLongestCycle = 6;  // Of kinds that take turns.

  struct Part {
    std::uint64_t runs = 0;
    Nanos duration_ns = 0;
  };

  // The step that is learnt next, and asked about until then. Consecutive steps count by one.
  void turn_to(std::uint64_t step);
  void learn(std::span<const StepPhase> phases, Nanos duration_ns,
             std::span<const StepLeg> legs = {});
  // While it is `rough`, what follows is worked out anew only now and then, which is far quicker.
  void set_rough(bool rough);
  [[nodiscard]] bool full() const { return samples_.size() == kSamples; }
  // Counts the changes to what follows.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  // Nothing until a few steps have been seen.
  [[nodiscard]] std::optional<Nanos> duration_ns() const { return own().duration_ns; }
  [[nodiscard]] Nanos jitter_limit_ns() const { return own().jitter_limit_ns; }
  // Zeros for a call that most steps do not make.
  [[nodiscard]] Part part(std::size_t site) const {
    return site < own().parts.size() ? own().parts[site] : Part{};
  }
  [[nodiscard]] Part part_like(const StepLeg& leg) const {
    return leg.number < own().legs.size() ? own().legs[leg.number] : Part{};
  }
  // Zero unless the leg has such a cause in most steps.
  [[nodiscard]] Nanos excess_ns(const StepLeg& leg, const Cause& cause) const;
  // The same in one of its generations.
  [[nodiscard]] Nanos excess_in_one_ns(const StepLeg& leg, const Cause& cause) const;
  // Of the leg's longest generations in the latest steps, those with a chain, the shortest first.
  [[nodiscard]] std::vector<const Record*> paths_like(const StepLeg& leg) const;
  // Of any step. Short generations are seldom walked. It may be null.
  [[nodiscard]] const Record* latest_path_like(const StepLeg& leg) const {
    return leg.number < latest_paths_.size() ? latest_paths_[leg.number].get() : nullptr;
  }
  // Whether most of the latest steps' chains list it.
  [[nodiscard]] bool has_on_path(const Label& op) const;

 private:
  using Parts = std::vector<std::pair<std::uint64_t, Part>>;  // With their keys.
  struct Sample {
    std::uint64_t step = 0;
    Nanos duration_ns = 0;
    Nanos work_ns = 0;  // Without faults.
    Parts phases;
    Parts legs;
    Parts causes;
    std::vector<std::pair<std::size_t, std::shared_ptr<const Record>>> paths;  // By leg.
  };
  using Samples = std::vector<const Sample*>;
  struct Kind {
    std::optional<Nanos> duration_ns;
    Nanos jitter_limit_ns = 0;
    std::vector<Part> parts;
    std::vector<Part> legs;
    std::map<std::uint64_t, Part> causes;
  };

  // A place in the cycle.
  struct Turn {
    std::size_t kind = 0;    // That its steps are held against.
    bool is_longer = false;  // So they are no samples of it.
  };
  using Cycle = std::vector<Turn>;

  [[nodiscard]] const Kind& own() const { return kinds_[own_kind_]; }
  [[nodiscard]] Turn turn_of(std::uint64_t step) const { return cycle_[step % cycle_.size()]; }
  // The latest first.
  [[nodiscard]] Samples samples_of(std::size_t kind, std::size_t most) const;
  [[nodiscard]] std::vector<Nanos> medians_by_turn(std::size_t period,
                                                   Nanos Sample::*time_ns) const;
  [[nodiscard]] Cycle two_kinds(std::size_t period) const;
  [[nodiscard]] Cycle several_kinds(std::size_t period) const;
  [[nodiscard]] bool may_have_kinds() const;
  [[nodiscard]] Cycle find_cycle() const;
  static std::map<std::uint64_t, Part> medians(const Samples& samples, Parts Sample::*parts);
  static Kind usual_of(const Samples& samples);
  void refresh();

  std::vector<Sample> samples_;
  std::vector<std::shared_ptr<const Record>> latest_paths_;  // By leg.
  std::uint64_t learnt_ = 0;
  std::uint64_t to_skip_ = 0;
  bool rough_ = false;
  std::uint64_t version_ = 0;
  std::array<Kind, kLongestCycle> kinds_;
  Cycle cycle_ = Cycle(1);
  std::uint64_t step_ = 0;
  std::size_t own_kind_ = 0;
};

// An interrupt can take this long, so a step that grew by less is not looked into.
inline constexpr Nanos kLeastStepExcessNs = 100 * kMicro;

}  // namespace lastin
