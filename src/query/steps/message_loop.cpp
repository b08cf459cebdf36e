#include "query/steps/message_loop.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/read/sweep.h"
#include "query/totals/windows.h"
#include "steps/saved_run.h"

namespace lastin::query {
namespace {

constexpr double kLeastLoopTurns = 8;

}  // namespace

std::uint64_t message_loop_turns(const Source& source, Span settled,
                                 const std::vector<Json>& rows) {
  const std::optional<Record> first = nearest_saved(source, settled, Direction::forward);
  if (!first || !first->step_was_found()) return 0;
  const Record last = nearest_saved(source, settled, Direction::back).value();
  const auto steps = static_cast<double>(last.generation - first->generation + 1);
  std::uint64_t most = last.step.value().last - first->step->first + 1;
  // A solver may have a communicator of its own.
  std::string doubt;
  for (const Progress& other : source.reader->barriers(source.run->id).at_least(doubt)) {
    const bool is_own = other.log.info.name == first->step->barrier.name();
    if (!is_own && share_ranks(other.log.info.members, source.log.info.members))
      most = std::max(most, other.saved + other.dropped);
  }
  const auto generations = static_cast<double>(most);
  PathShares shares;
  for (const Json& row : rows) {
    if (row["op"].is_null()) continue;
    PathShare& share = shares.at(PathKind::op, {}, Label(row["op"].get<std::string>()));
    share.runs += row["runs"].get<double>() / steps;
    share.path_ns += row["path_ns"].get<double>() / steps;
  }
  return lastin::message_loop_turns(shares, std::max(kLeastLoopTurns, 2 * generations / steps));
}

std::uint64_t message_loop_turns(const Record& step) {
  return step.step_was_found() ? lastin::message_loop_turns(step, kLeastLoopTurns) : 0;
}

std::string message_loop_text(std::string_view holder, std::uint64_t turns) {
  return fmt::format(
      "{} has about {} turns of a loop with no collective: if those are the model's steps, these "
      "are not",
      holder, turns);
}

}  // namespace lastin::query
