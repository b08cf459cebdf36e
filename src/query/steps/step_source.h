// An MPI program's time steps, which read like a barrier called `step`.
#pragma once

#include "query/read/source.h"
#include "steps/step_choice.h"

namespace lastin::query {

// The run has no steps so far, but may yet have.
class NoStepsYet : public NotFound {
 public:
  NoStepsYet(const std::string& message, bool stayed_silent)
      : NotFound(message), has_stayed_silent(stayed_silent) {}

  bool has_stayed_silent;  // A follower need not wait any longer.
};

struct RecordedLoop {
  Source source;
  std::uint64_t steps = 0;
  Nanos lasted_ns = 0;
};
// A run's loops that follow each other, the one that lasted longest first. Empty unless there are
// several.
std::vector<RecordedLoop> rival_loops(const Source& steps);
// In the same order, also if there is just one.
std::vector<std::string> loop_names(Reader& reader, const std::shared_ptr<const RunInfo>& run);

// The steps of that name, or with none those of the loop that lasted longest. A communicator that
// has the name, or with none the name `step`, is taken in their place.
std::optional<Source> find_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                 std::string_view name = {});
// The same for a component: the steps that any of its ranks mark, or else those of its own loop.
std::optional<Source> find_steps_of(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                    const NodeSet& ranks, std::string_view name = {});
// Throws NotFound, which says how to name a loop.
[[noreturn]] void refuse_steps(Reader& reader, const RunInfo& run);

// Of the barriers that have such a collective, it takes that of the run's own steps, or else the
// one with most members. Where dropped generations end the count, the steps end too, and their
// progress has a `doubt`. Steps after `last` need not be there.
Source cut_steps(Reader& reader, std::string_view run, const StepChoice& choice,
                 std::optional<Generation> last);

// The one whose generations that step is made of.
Source barrier_of(const Source& steps, const Step& step);

// The span, without the numbers that the program's marks skip. In order, and apart.
std::vector<Span> without_skipped(const Source& steps, Span settled);

struct Stretch {
  Source source;
  Range range;
};
// The generations that a range of steps is made of, in order. A barrier's own range stays as it is.
std::vector<Stretch> stretches_of(const Source& source, Range range);
// The one of those that lasted longest.
Stretch generations_of(const Source& source, Range range);

}  // namespace lastin::query
