// The routines of a run as a call tree, and which of them an op's time belongs to.
//
// An op belongs to the deepest routine that holds both its ends, and time inside a call to the
// routine that made it. A region is a routine too, under the deepest one that holds all of it.
#pragma once

#include <span>

#include "record/call_tree.h"
#include "record/path_shares.h"

namespace lastin {

// The innermost routine that the name of an MPI run's op or call shows, or else the whole name.
std::string_view routine_in_name(std::string_view op);

class Routines {
 public:
  // One routine, as reached through one chain of callers. A caller's id is the lower.
  using Id = std::uint32_t;
  static constexpr Id kTop = 0;  // It calls the outermost ones, and has no name.
  struct Routine {
    Id caller = kTop;
    std::string name;
    bool is_region = false;
  };
  struct Part {
    Id routine = kTop;
    double share = 0;
  };

  // With no pieces, as in a run of lastin 0.4 or of a task runtime, all routines are outermost.
  explicit Routines(std::span<const CallTree> pieces, bool mpi = true);

  [[nodiscard]] bool knows_callers() const { return !ops_by_label_.empty(); }
  [[nodiscard]] const std::vector<Routine>& all() const { return routines_; }
  // The shares add up to 1. Where a label stands for ops of several routines, it is divided as
  // their work was in that time. A label that no piece has goes by its name, and may add a routine.
  std::vector<Part> parts_of(const Label& label, Nanos from_ns, Nanos to_ns);
  // Pieces are too far apart to tell what ran in a few steps. So before parts_of() is asked about
  // those, tell of their runs: the ops that only one routine has show how much that one ran.
  void note_runs(const PathShares& runs, Nanos length_ns);
  // Of the whole run's, with all that it calls. It is 0 if no piece has it.
  [[nodiscard]] double share_of_work(Id routine) const;
  // The deepest that is or calls both.
  [[nodiscard]] Id holder_of(Id one, Id other) const;
  // Outermost first, and with its own name last.
  [[nodiscard]] std::vector<std::string> names_down_to(Id routine) const;
  Id callee(Id caller, std::string_view name, bool is_region = false);

 private:
  struct Op {
    std::uint64_t key = 0;
    Id routine = kTop;
    bool is_call = false;
  };
  using Uses = std::map<Nanos, CallTree::Use>;
  // Of the ops that lie in one routine for sure.
  struct Activity {
    double seen_ns = 0;  // What the noted runs usually take,
    double work_ns = 0;  // and all runs.
  };

  [[nodiscard]] double activity_around(const Op& op) const;
  [[nodiscard]] double weight_until(const Op& op, Nanos time_ns) const;
  Id named(std::string_view name);

  bool mpi_;
  std::vector<Routine> routines_{1};
  std::map<std::tuple<Id, std::string, bool>, Id> callees_;
  std::unordered_map<std::uint64_t, std::vector<Op>> ops_by_label_;
  std::unordered_map<std::uint64_t, Uses> uses_;  // By key.
  std::unordered_map<std::string, Id> by_name_;   // For labels that no piece has.
  Nanos until_ns_ = 0;
  std::vector<Activity> activities_;  // By routine, or empty.
};

}  // namespace lastin
