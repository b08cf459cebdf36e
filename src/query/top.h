// Rankings: the slowest steps, and the nodes, hosts and ops that cost the most time.
#pragma once

#include <span>

#include "query/json.h"
#include "query/steps.h"

namespace lastin::query {

inline constexpr std::uint64_t kMaxTopRows = 10'000;

enum class By : std::uint8_t { step, node, host, op };

// These take the words that JSON and flags use, and throw BadInput for any other.
By parse_by(std::string_view word);
CauseKind parse_cause_kind(std::string_view text);

struct TopOptions {
  By by = By::step;
  Range range;
  CauseFilter filter;  // By step only.
  std::uint64_t limit = 10;
};

// Worst first, over one or more barriers of one run (open_barriers).
//
// By step: {run, barrier, generation, duration_ns, usual_ns, verdict, ready_last (the best
// estimate), cause: null | {kind, node, peer, host, op, source, duration_ns, typical_ns,
// excess_ns}}.
//
// Otherwise {run, then node and host | host and nodes ("0-15") | kind, op and source (null but for
// kind "op"), then lost_ns (the sum of its excess: removing it would gain up to that), steps (that
// it was the cause of), and for the barrier that it cost most: barrier, of_steps (all saved),
// share (of that barrier's time, 0 to 1), pattern: "always"|"recurring"|"one-off", first, last,
// worst: {generation, kind, node, op, excess_ns}}.
Listing<Json> top(std::span<const Source> sources, const TopOptions& options);

std::string top_text(const std::vector<Json>& rows, By by);

}  // namespace lastin::query
