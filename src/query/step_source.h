// An MPI program's time steps, which read like a barrier called `step`.
#pragma once

#include "query/source.h"

namespace lastin::query {

// The run has no steps so far, but may yet have.
class NoStepsYet : public NotFound {
  using NotFound::NotFound;
};

// A loop whose steps were recorded.
struct RecordedLoop {
  Source source;
  std::uint64_t steps = 0;
  Nanos lasted_ns = 0;
};
// The one that lasted longest first. Empty unless there are several.
std::vector<RecordedLoop> rival_loops(Reader& reader, const std::shared_ptr<const RunInfo>& run);

// The recorded steps of that name, or with none those of the loop that lasted longest. A
// communicator that has the name, or with none the name `step`, is taken in their place.
std::optional<Source> find_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                 std::string_view name = {});
// Throws NotFound, which says how to name a loop.
[[noreturn]] void refuse_steps(Reader& reader, const RunInfo& run);

// A reader's own choice: a step begins at each collective whose call path holds the text.
struct StepChoice {
  std::string at;
  Generation first{1};
  Generation from{};  // Earlier generations are passed over.
};

// Reads the generations from the first on, and at least to the end of step `last`. Of the barriers
// that have such a collective, it takes that of the recorded steps, or else the one with most
// members. Where dropped generations end
// the count, the steps end too, and their progress has a `doubt`.
Source cut_steps(Reader& reader, std::string_view run, const StepChoice& choice,
                 std::optional<Generation> last);

struct Stretch {
  Source source;
  Range range;
};
// The generations that a range of steps is made of. A barrier's own range stays as it is.
Stretch generations_of(const Source& source, Range range);

// The log in which the steps go on with their count, once they have left the barrier of `source`.
std::optional<Source> continuation_of(const Source& source);
// The log in which the program's marks go on to `step`, if that is past the end of `source`.
std::optional<Source> marked_steps_after(const Source& source, Generation step);

}  // namespace lastin::query
