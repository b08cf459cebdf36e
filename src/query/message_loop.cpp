#include "query/message_loop.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "query/sweep.h"
#include "query/windows.h"

namespace lastin::query {
namespace {

constexpr double kLeastLoopTurns = 8;
constexpr double kLeastLoopShare = 0.5;
// Shorter turns are a solver's.
constexpr double kLeastLoopOpNs = 100 * kMicro;

// The runs are those of one step. Pauses and messages are left out, since on a busy machine they
// outweigh any work.
std::uint64_t turns_among(const PathShares& shares, double least_turns) {
  double work_ns = 0;
  double loop_ns = 0;
  PathShare longest;
  for (const PathShare& share : shares.all()) {
    if (share.kind != PathKind::op) continue;
    work_ns += share.path_ns;
    if (share.runs >= least_turns) loop_ns += share.path_ns;
    if (share.runs >= least_turns && share.path_ns > longest.path_ns) longest = share;
  }
  const bool found =
      loop_ns > kLeastLoopShare * work_ns && longest.path_ns >= kLeastLoopOpNs * longest.runs;
  return found ? std::llround(longest.runs) : 0;
}

}  // namespace

std::uint64_t message_loop_turns(const Source& source, Span settled,
                                 const std::vector<Json>& rows) {
  const std::optional<Record> first = nearest_saved(source, settled, Direction::forward);
  if (!first || !first->step_was_found()) return 0;
  const Record last = nearest_saved(source, settled, Direction::back).value();
  const auto steps = static_cast<double>(last.generation - first->generation + 1);
  const auto generations = static_cast<double>(last.step.value().last - first->step->first + 1);
  PathShares shares;
  for (const Json& row : rows) {
    if (row["op"].is_null()) continue;
    PathShare& share = shares.at(PathKind::op, {}, Label(row["op"].get<std::string>()));
    share.runs += row["runs"].get<double>() / steps;
    share.path_ns += row["path_ns"].get<double>() / steps;
  }
  return turns_among(shares, std::max(kLeastLoopTurns, 2 * generations / steps));
}

// A chain lies between two collectives, and its listed links stand for the folded ones.
std::uint64_t message_loop_turns(const Record& step) {
  if (!step.step_was_found() || step.chains.empty()) return 0;
  const Chain& chain = step.chains.front();
  const auto end = std::ranges::find(chain.links, DelayedBy::folded, &Link::delayed_by);
  const auto listed = static_cast<double>(std::max<std::ptrdiff_t>(end - chain.links.begin(), 1));
  const double scale = 1 + (chain.fold ? static_cast<double>(chain.fold->links) / listed : 0);
  double chain_ns = chain.fold ? static_cast<double>(chain.fold->total_ns) : 0;
  PathShares shares;
  for (auto link = chain.links.begin(); link != chain.links.end(); ++link) {
    chain_ns += static_cast<double>(link->duration_ns) + static_cast<double>(link->wait_ns);
    if (link >= end || is_mpi_call(link->op)) continue;
    PathShare& share = shares.at(PathKind::op, {}, link->op);
    share.runs += scale;
    share.path_ns += scale * static_cast<double>(link->typical_ns.value_or(link->duration_ns));
  }
  if (chain_ns < kLeastLoopShare * static_cast<double>(step.duration_ns)) return 0;
  // An op that is listed once is in no loop, however much is folded.
  return turns_among(shares, std::max(kLeastLoopTurns, 1.5 * scale));
}

std::string message_loop_text(std::string_view holder, std::uint64_t turns) {
  return fmt::format(
      "{} has about {} turns of a loop with no collective: if those are the model's steps, these "
      "are not",
      holder, turns);
}

}  // namespace lastin::query
