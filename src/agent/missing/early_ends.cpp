#include "agent/missing/early_ends.h"

#include <fmt/format.h>

#include <map>

#include "base/node_set.h"

namespace lastin::agent {
namespace {

// A time limit ends thousands at once, and each agent passes on every change of the set.
constexpr std::size_t kMostEndsNamed = 8;

std::string deed_of(const EarlyEnds::End& end) {
  if (end.how == timeline::Ending::aborted) {
    return fmt::format("called MPI_Abort with code {}", end.abort_code);
  }
  return fmt::format("{} without MPI_Finalize",
                     end.how == timeline::Ending::exited ? "exited" : "ended");
}

}  // namespace

bool EarlyEnds::add(const End& end, RunTime latest) {
  const auto before = std::pair(candidates_, over_by_);
  over_by_ = empty() ? latest : std::min(over_by_, latest);
  const auto place = std::ranges::lower_bound(candidates_, end);
  if (place == candidates_.end() || *place != end) candidates_.insert(place, end);
  std::erase_if(candidates_, [&](const End& one) { return one.earliest > over_by_; });
  candidates_.resize(std::min(candidates_.size(), kMostEndsNamed + 1));
  return before != std::pair(candidates_, over_by_);
}

bool EarlyEnds::merge(ByteReader& in) {
  const RunTime latest = decode_run_time(in);
  bool changed = false;
  while (!in.done()) {
    const End end{decode_run_time(in), in.node(), in.id(timeline::Ending::aborted),
                  in.fixed<std::int32_t>()};
    if (end.earliest > latest) throw Malformed("a rank's end has no time");
    changed |= add(end, latest);
  }
  return changed;
}

void EarlyEnds::encode(ByteWriter& out) const {
  agent::encode(over_by_, out);
  for (const End& end : candidates_) {
    agent::encode(end.earliest, out);
    out.id(end.rank);
    out.id(end.how);
    out.fixed(end.abort_code);
  }
}

std::string EarlyEnds::sentence() const {
  if (const End& end = candidates_.front(); candidates_.size() == 1) {
    return fmt::format("rank {} {}", raw(end.rank),
                       end.how == timeline::Ending::running
                           ? "was the first to end, without MPI_Finalize"
                           : deed_of(end));
  }
  std::map<std::string, NodeSet> ranks_by_deed;
  for (const End& end : candidates_) ranks_by_deed[deed_of(end)].add(end.rank);
  const bool crowd = candidates_.size() > kMostEndsNamed;
  std::string text = crowd ? "many ranks " : "";
  const char* joint = "";
  for (const auto& [deed, ranks] : ranks_by_deed) {
    text += joint + (crowd ? deed : fmt::format("{} {}", ranks.phrase("rank"), deed));
    joint = crowd ? " or " : " and ";
  }
  return text + ", too close together to tell which was first";
}

}  // namespace lastin::agent
