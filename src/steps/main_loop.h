// Finds a program's time-step loop in the order and the times of its collectives.
//
// The call that is made most often, of those that go on for most of the run, belongs either to that
// loop or to a solver inside it. It is a solver's if a rarer call breaks it into runs whose lengths
// vary, or into runs of short turns with long work between. The same is then asked of that call.
// A call that comes in rare bursts is output, if the time between them goes round in another loop.
//
// Some programs with different steps make the same calls at the same times. The likelier reading
// is taken, and the other is named.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "record/columns.h"

namespace lastin {

// A call that is made less often is in no loop.
inline constexpr std::size_t kLeastTurns = 3;
// Turns that are shorter than this are more likely a solver's iterations than steps.
inline constexpr Nanos kShortTurnNs = 500 * kMicro;

// A loop that turns this fast for this long is a solver's.
constexpr bool is_solvers(std::uint64_t turns, Nanos covers_ns) {
  return turns > 20'000 && covers_ns / static_cast<Nanos>(turns) < 100 * kMicro;
}

struct MainLoop {
  Label once;    // A call that each step makes once.
  Label begins;  // A step begins with the first such call since `once`. It may be `once` itself.
  // The call is at the top of the loop, so its own generation holds the work of the step before.
  bool at_top = false;
  std::uint64_t steps = 0;
  Nanos covers_ns = 0;  // From its first step to its last.
  // It is still turning, and more of the run is unlikely to show a loop around it.
  bool settled = false;
  bool repeats = false;  // Each step makes `once` several times in a row, as in A A B B.
  // If `once` is a solver's, and the rest of the step makes no collective: a step begins when the
  // call comes after so long, and no sooner than so many calls into the step before.
  Nanos least_gap_ns = 0;
  std::uint64_t least_calls = 0;
  std::uint64_t usual_calls = 0;  // Three solves in four have at least so many.
  std::string doubt;              // A clause that tells of another reading, if one fits as well.

  [[nodiscard]] Nanos turn_ns() const { return covers_ns / static_cast<Nanos>(steps); }
  [[nodiscard]] bool is_too_fast() const { return is_solvers(steps, covers_ns); }
};

// Says that each such call may be a step.
std::string doubt_about(const Label& rival);

// How a barrier's communicator was made. Its first generation counts only from then.
struct Making {
  Label call;            // Empty for the world.
  bool again = false;    // It has been freed and made anew since.
  Nanos lead_in_ns = 0;  // From the collective before, or the end of MPI_Init. Negative if later.
};

// One barrier's generations, gathered as they come, so that a search need not go through them all.
class CallHistory {
 public:
  struct CallSite {
    Label call;
    std::deque<std::uint32_t> at;  // Where among the generations it was made.
  };

  // `members` are the barrier's.
  explicit CallHistory(NodeSet members = {}) : members_(std::move(members)) {}

  // Takes the rows from `begin` up to `end`.
  void add(const RecordColumns& columns, std::size_t begin, std::size_t end);
  // Nothing if no call is made three times.
  [[nodiscard]] std::optional<MainLoop> main_loop(const Making& making = {}) const;
  // How a loop of this barrier stands to a slower one of another.
  struct Nesting {
    bool inside = false;  // The slower one's turns are the steps.
    std::string doubt;
  };
  [[nodiscard]] Nesting nesting(const MainLoop& own, const CallHistory& other,
                                const MainLoop& slower) const;
  // Whether each step goes on after its last call here, with calls of `other`'s loop.
  [[nodiscard]] bool is_followed_by(const MainLoop& own, const CallHistory& other) const;
  // Of the first generation. These two are zero if there is none.
  [[nodiscard]] Nanos start_ns() const;
  [[nodiscard]] Nanos last_end_until(Nanos time_ns) const;
  [[nodiscard]] std::size_t times_made(std::string_view path) const;
  // When it first made that call.
  [[nodiscard]] std::optional<Nanos> first_ns_of(const Label& call) const;

 private:
  class Search;
  struct Details {
    Nanos duration_ns = 0;
    std::uint64_t links = 0;  // On its path, or 0 if that is not known.
    Nanos faults_ns = 0;      // Of its duration, what is not all ranks' work.
    Nanos others_ns = 0;      // And what its path spent on ranks that are no members.
  };

  [[nodiscard]] std::vector<Nanos> turns_ns(const MainLoop& loop) const;
  [[nodiscard]] bool has_gap_in(Nanos from_ns, Nanos to_ns) const;
  [[nodiscard]] bool may_begin_elsewhere(const MainLoop& loop) const;
  CallSite& site_of(const Label& call);
  void add(CallSite& site, Nanos end_ns, const Details& details);
  void add_unsampled(CallSite& site, Nanos end_ns, Nanos duration_ns);

  NodeSet members_;
  std::map<std::string_view, CallSite> sites_;
  std::deque<Nanos> ends_ns_;  // By generation.
  std::uint32_t count_ = 0;    // Its size and its last, which a deque is slow to tell.
  Nanos last_end_ns_ = 0;
  Generation next_{};
  std::vector<std::uint32_t> gaps_;  // The generations that follow dropped ones.
  bool from_first_ = false;          // It begins with the barrier's generation 0.
  // Of those that have links, are long, or do not begin where the one before ended.
  std::map<std::uint32_t, Details> details_;
  bool is_sampled_ = false;  // Long generations too may not have been walked.
  std::map<const CallSite*, Details> latest_long_;  // Of those that were.
};

}  // namespace lastin
