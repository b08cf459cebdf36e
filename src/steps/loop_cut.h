// Where the steps of a loop begin, among the generations of its barrier.
#pragma once

#include <unordered_set>
#include <utility>

#include "steps/step_builder.h"
#include "steps/step_rule.h"

namespace lastin {

// Which calls are a rule's. The run and the rule must outlive it.
class LoopCalls {
 public:
  struct Role {
    bool once = false;  // These two are as in MainLoop.
    bool begins = false;
  };

  LoopCalls(const SavedRun& run, const StepRule& rule);

  [[nodiscard]] Role role_of(std::string_view path) const;
  // How often `once` was made. Nothing if the name of some call was lost.
  [[nodiscard]] std::optional<std::uint64_t> turns_in(const CallCounts& counts) const;

  // As each_call(), with the call's role in its place.
  void each_role(const SavedRows& rows, auto take) const {
    std::vector<Role> roles;
    roles.reserve(rows.columns.places.size());
    for (const Place& place : rows.columns.places) roles.push_back(role_of(place.call.name()));
    each_call(rows, [&](const Label& call, Nanos end_ns, Generation at, const Record* walked) {
      take(walked != nullptr ? role_of(call.name())
                             : roles[rows.columns.place[at - rows.columns.first]],
           end_ns, at, walked);
    });
  }

 private:
  const SavedRun& run_;
  const StepRule& rule_;
  bool whole_path_ = false;  // A reader's text is one, so it stands for no others.
  std::unordered_set<std::uint64_t> once_;
};

// A copy goes on from the same generation. The rule must outlive it.
class LoopCut {
 public:
  explicit LoopCut(const StepRule& rule) : rule_(&rule), next_(rule.first) {}

  // Whether the count of one call tells the step. If not, only reading from the start does.
  [[nodiscard]] bool goes_by_count() const {
    return rule_->loop.least_calls == 0 && !rule_->loop.repeats;
  }
  // So far, or one more.
  [[nodiscard]] std::uint64_t steps() const {
    return goes_by_count() ? turns_ : next_ - rule_->first;
  }
  // Takes each generation in turn, and gives the number of the step that begins with it.
  std::optional<Generation> take(LoopCalls::Role role, Nanos end_ns, const Record* walked);
  // Generations were passed over, after which steps() is that.
  void resume(std::uint64_t steps);

  void save(ByteWriter& out) const;
  void restore(ByteReader& in);

 private:
  const StepRule* rule_;
  Generation next_;
  std::optional<Generation> due_;  // Begins with the next generation.
  bool armed_ = true;              // `once` has been made since a step began.
  std::uint64_t turns_ = 0;
  std::uint64_t calls_in_step_ = 0;
  Nanos once_ns_ = 0;
};

// It is called for each of a billion generations.
inline std::optional<Generation> LoopCut::take(LoopCalls::Role role, Nanos end_ns,
                                               const Record* walked) {
  const MainLoop& loop = rule_->loop;
  // A late rank may be charged the physics too, so that tells only before a solve's usual end.
  const bool delayed = walked != nullptr && calls_in_step_ < loop.usual_calls &&
                       walked->duration_ns - faults_of(*walked) < loop.least_gap_ns / 4;
  const bool in_solve = calls_in_step_ > 0 && loop.least_calls > 0 &&
                        (!role.once || calls_in_step_ < loop.least_calls ||
                         end_ns - once_ns_ < loop.least_gap_ns || delayed);
  // A step that skips its first call, as one with no iteration does, begins at `once`.
  std::optional<Generation> step;
  if (armed_ && !in_solve && (role.begins || (role.once && !loop.repeats)))
    step = std::exchange(next_, next_ + 1);
  if (role.once) {
    ++turns_;
    calls_in_step_ = step ? 1 : calls_in_step_ + 1;
    once_ns_ = end_ns;
  }
  armed_ = role.once || (armed_ && !step);
  if (loop.at_top) std::swap(due_, step);
  return step;
}

}  // namespace lastin
