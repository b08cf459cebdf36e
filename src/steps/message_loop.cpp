#include "steps/message_loop.h"

#include <algorithm>
#include <cmath>

#include "base/link_kind.h"

namespace lastin {
namespace {

constexpr double kLeastLoopShare = 0.5;
// Shorter turns are a solver's.
constexpr double kLeastLoopOpNs = 100 * kMicro;

}  // namespace

// Pauses and messages are left out, since on a busy machine they
// outweigh any work.
std::uint64_t message_loop_turns(const PathShares& shares, double least_turns) {
  double work_ns = 0;
  double loop_ns = 0;
  PathShare longest;
  for (const PathShare& share : shares.all()) {
    if (share.kind != PathKind::op) continue;
    work_ns += share.path_ns;
    // A step has many tasks of one name, one for each tile.
    if (share.op.name().starts_with(kTaskPrefix)) continue;
    if (share.runs >= least_turns) loop_ns += share.path_ns;
    if (share.runs >= least_turns && share.path_ns > longest.path_ns) longest = share;
  }
  const bool found =
      loop_ns > kLeastLoopShare * work_ns && longest.path_ns >= kLeastLoopOpNs * longest.runs;
  return found ? std::llround(longest.runs) : 0;
}

// A chain lies between two collectives, and its listed links stand for the folded ones.
std::uint64_t message_loop_turns(const Record& record, double least_turns,
                                 const std::function<bool(std::string_view barrier)>& unseen,
                                 const NodeSet& others) {
  if (record.chains.empty()) return 0;
  const Chain& chain = record.chains.front();
  const auto end = std::ranges::find(chain.links, DelayedBy::folded, &Link::delayed_by);
  const auto listed = static_cast<double>(std::max<std::ptrdiff_t>(end - chain.links.begin(), 1));
  const double scale = 1 + (chain.fold ? static_cast<double>(chain.fold->links) / listed : 0);
  double chain_ns = chain.fold ? static_cast<double>(chain.fold->total_ns) : 0;
  PathShares shares;
  for (auto link = chain.links.begin(); link != chain.links.end(); ++link) {
    chain_ns += static_cast<double>(link->duration_ns) + static_cast<double>(link->wait_ns);
    if (link >= end || kind_of_name(link->op.name()) != LinkKind::work) continue;
    const bool own = !others.contains(link->node);
    PathShare& share = shares.at(PathKind::op, {}, own ? link->op : Label());
    share.runs += own ? scale : 0;
    share.path_ns += scale * static_cast<double>(link->typical_ns.value_or(link->duration_ns));
  }
  if (chain_ns < kLeastLoopShare * static_cast<double>(record.duration_ns)) return 0;
  // An op that is listed once is in no loop, however much is folded. And the loop may have another
  // communicator's collectives.
  const auto crossings = std::count_if(chain.links.begin(), end, [&](const Link& link) {
    return link.crossed && !(unseen && unseen(link.crossed->barrier.name()));
  });
  return message_loop_turns(
      shares, std::max(least_turns, std::max(1.5, 2.0 * static_cast<double>(crossings)) * scale));
}

}  // namespace lastin
