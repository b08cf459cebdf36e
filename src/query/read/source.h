// What every query starts from. Queries keep no state, so any number of threads may run them.
//
// They throw NotFound or BadInput for a wrong request, before any work, and Unsure where too few
// collectors answer. A result with a `doubt` is right as far as it goes, but more may be saved.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/reader/reader.h"

namespace lastin::query {

inline constexpr std::string_view kStep = "step";

class DerivedSteps;

// Steps that a reader has cut from a run of lastin 0.2, held as a log would hold them.
struct CutSteps {
  Progress progress;
  std::vector<Entry> entries;
};

// One barrier of one run. It never goes out of date, so it may be kept.
struct Source {
  Reader* reader = nullptr;
  std::shared_ptr<const RunInfo> run;
  Log log;
  std::shared_ptr<const CutSteps> cut;  // Either of these stands in place of a log in the store.
  std::shared_ptr<DerivedSteps> derived;

  [[nodiscard]] const std::string& barrier() const;
  [[nodiscard]] bool reads_as_steps() const { return log.holds_steps() || log.info.name == kStep; }
  // They are steps that a reader has chosen with --step-at.
  [[nodiscard]] bool was_chosen() const;
  // As Reader's.
  [[nodiscard]] Progress progress() const;
  [[nodiscard]] Progress wait_for(Generation generation, Nanos timeout_ns) const;
  [[nodiscard]] std::optional<Entry> entry(Generation generation) const;
  void read(Generation from, Generation end, const Reader::Visit& visit) const;
  [[nodiscard]] std::vector<StoredSummary> summaries(Block first, std::uint64_t count) const;
  // Empty if the run did not say.
  [[nodiscard]] std::string_view host_of(NodeId node) const;
};

// `run` is NAME, NAME@ID, or empty for the newest.
Source open_barrier(Reader& reader, std::string_view run, std::string_view barrier);
// That barrier, or with an empty name an MPI run's steps, or else all of the run's barriers.
std::vector<Source> open_barriers(Reader& reader, std::string_view run, std::string_view barrier);

// Generations as users ask for them: inclusive, by default from the first to the last one known.
struct Range {
  std::optional<Generation> from;
  std::optional<Generation> to;
};

// Generations from `from` up to, but without, `end`.
struct Span {
  Generation from{};
  Generation end{};
  [[nodiscard]] bool empty() const { return end <= from; }
  [[nodiscard]] std::uint64_t size() const { return empty() ? 0 : end - from; }
  [[nodiscard]] Generation last() const { return Generation{raw(end) - 1}; }
  [[nodiscard]] bool holds(Generation one) const { return from <= one && one < end; }
  [[nodiscard]] Span within(Span other) const {
    return {std::max(from, other.from), std::min(end, other.end)};
  }
  // The least that holds both. The other must not be empty.
  [[nodiscard]] Span with(Span other) const {
    return empty() ? other : Span{std::min(from, other.from), std::max(end, other.end)};
  }
};

enum class Direction : std::uint8_t { forward, back };

// A range, held against what the store has now.
struct Window {
  Progress progress;
  Span all;
  Span settled;  // The part that is saved or dropped. The rest is pending.
  std::string doubt;
};

// Throws BadInput if it runs backwards.
void check_order(Range range);
Window resolve(const Source& source, Range range);

// Takes a long answer piece by piece, and may throw to stop it.
using Write = std::function<void(std::string_view)>;

// Digits only. `what` names the flag or parameter in the error.
Generation parse_generation(std::string_view text, std::string_view what);
// Refuses a count below 1 or above `most`.
void check_limit(std::uint64_t count, std::uint64_t most, std::string_view what);

}  // namespace lastin::query
