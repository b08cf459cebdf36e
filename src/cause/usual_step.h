// What the usual time step is made of: medians over a sample of the latest steps.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cause/cause_sum.h"

namespace lastin {

// The generations of one step that end at one call.
struct StepPhase {
  std::size_t site = 0;  // Numbers the call, from 0.
  Generation first{};
  std::uint64_t runs = 0;
  Nanos duration_ns = 0;
  std::shared_ptr<const Record> longest;  // Of those that were walked.
  std::vector<CauseSum> causes;           // Of all of them.
};

class UsualStep {
 public:
  struct Part {
    std::uint64_t runs = 0;
    Nanos duration_ns = 0;
  };

  void learn(std::span<const StepPhase> phases, Nanos duration_ns);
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

 private:
  static constexpr std::size_t kSamples = 64;

  struct Sample {
    Nanos duration_ns = 0;
    std::vector<std::pair<std::size_t, Part>> parts;  // By site.
  };

  void refresh();

  std::vector<Sample> samples_;
  std::uint64_t learnt_ = 0;
  std::uint64_t to_skip_ = 0;
  std::uint64_t version_ = 0;
  std::optional<Nanos> duration_ns_;
  Nanos jitter_limit_ns_ = 0;
  std::vector<Part> parts_;
};

// An interrupt can take this long, so a step that grew by less is not looked into.
inline constexpr Nanos kLeastStepExcessNs = 100 * kMicro;

}  // namespace lastin
