// Finds the cause of a generation that was long because it ran ops which its place in the program
// seldom has on its path. Output is hundreds of such ops, and none of them is slow by itself.
#pragma once

#include <unordered_map>

#include "agent/walk/survey.h"
#include "record/path_shares.h"

namespace lastin::agent {

// The ops and calls that the ordinary paths to one place have.
class UsualPath {
 public:
  void learn(const PathShares& sample);
  [[nodiscard]] bool known() const;
  [[nodiscard]] bool has(const Label& op) const;

 private:
  struct Seen {
    std::uint32_t samples = 0;
    std::uint64_t latest = 0;
  };

  std::unordered_map<std::uint64_t, Seen> seen_;  // By the label's hash.
  std::uint32_t samples_ = 0;                     // Older ones count for less.
  std::uint64_t learnt_ = 0;
};

class SeldomWork {
 public:
  // This host's ranks tell where the ops are in the program.
  SeldomWork(Ranks& ranks, const RunClock& clock, Surveys& surveys)
      : ranks_(ranks), clock_(clock), surveys_(surveys) {}
  // For the generations of that group.
  [[nodiscard]] SeldomWork among(const Group& group) const {
    SeldomWork copy = *this;
    copy.group_ = &group;
    return copy;
  }

  // Its time beyond the usual and its causes, or zero if that is too little to look into.
  static double unexplained_ns(const Record& record);
  // For a record with such time: asks every host what its ranks took for the ops. Null if the path
  // has too little of them. `generations` have ended at its call. `usual` must outlast the charge.
  struct Inquiry;
  [[nodiscard]] std::shared_ptr<Inquiry> inquire(const UsualPath& usual, const Record& record,
                                                 const PathShares& shares,
                                                 std::uint64_t generations) const;
  [[nodiscard]] bool awaits(const Inquiry& inquiry) const;
  // Gives the record up to two more causes, for one rank and for all, and takes their time out of
  // `shares`. They are named after the function that the ops have in common, and each links to
  // a run of the op that took its rank most time. With no answer, that time is `unknown`.
  void charge(const Inquiry& inquiry, Record& record, PathShares& shares) const;

 private:
  void charge_ops(const UsualPath& usual, const SeldomAnswer& answer,
                  const std::function<bool(const Label&)>& is_seldom,
                  const std::function<bool(const Label&)>& is_other, Record& record,
                  PathShares& shares) const;

  Ranks& ranks_;
  const RunClock& clock_;
  Surveys& surveys_;
  const Group* group_ = nullptr;
};

}  // namespace lastin::agent
