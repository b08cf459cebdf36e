// What the usual time step is made of: medians over a sample of the latest steps.
#pragma once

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
  Label op;                               // That the last rank arrived from, the latest time.
  std::shared_ptr<const Record> longest;  // Of those that were walked,
  Nanos longest_ns = -1;                  // and its time in this step.
  std::vector<CauseSum> causes;           // Of all of them.

  // These are gathered only for a call that most steps do not make.
  std::map<NodeId, Nanos> waited_for_ns;  // How long the others waited for each last rank.
  Nanos alike_ns = 0;                     // In last ranks' ops, before any other rank was done.
  NodeSet busiest;                        // Ranks that had most of a walked generation's path.
  std::uint64_t lone_runs = 0;            // In which the others did little but wait for one rank.
};

class UsualStep {
 public:
  static constexpr std::size_t kSamples = 64;

  struct Part {
    std::uint64_t runs = 0;
    Nanos duration_ns = 0;
  };

  void learn(std::span<const StepPhase> phases, Nanos duration_ns,
             std::span<const StepLeg> legs = {});
  // While it is `rough`, what follows is worked out anew only now and then, which is far quicker.
  void set_rough(bool rough);
  [[nodiscard]] bool full() const { return samples_.size() == kSamples; }
  // Counts the changes to what follows.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  // Nothing until a few steps have been seen.
  [[nodiscard]] std::optional<Nanos> duration_ns() const { return duration_ns_; }
  [[nodiscard]] Nanos jitter_limit_ns() const { return jitter_limit_ns_; }
  // Zeros for a call that most steps do not make.
  [[nodiscard]] Part part(std::size_t site) const {
    return site < parts_.size() ? parts_[site] : Part{};
  }
  [[nodiscard]] Part part_like(const StepLeg& leg) const {
    return leg.number < legs_.size() ? legs_[leg.number] : Part{};
  }
  // Zero unless the leg has such a cause in most steps.
  [[nodiscard]] Nanos excess_ns(const StepLeg& leg, const Cause& cause) const;

 private:
  using Parts = std::vector<std::pair<std::uint64_t, Part>>;  // With their keys.
  struct Sample {
    Nanos duration_ns = 0;
    Parts phases;
    Parts legs;
    Parts causes;
  };

  [[nodiscard]] std::map<std::uint64_t, Part> medians(Parts Sample::*parts) const;
  void refresh();

  std::vector<Sample> samples_;
  std::uint64_t learnt_ = 0;
  std::uint64_t to_skip_ = 0;
  bool rough_ = false;
  std::uint64_t version_ = 0;
  std::optional<Nanos> duration_ns_;
  Nanos jitter_limit_ns_ = 0;
  std::vector<Part> parts_;
  std::vector<Part> legs_;
  std::map<std::uint64_t, Part> causes_;
};

// An interrupt can take this long, so a step that grew by less is not looked into.
inline constexpr Nanos kLeastStepExcessNs = 100 * kMicro;

}  // namespace lastin
