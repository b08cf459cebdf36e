#include "store/reader/listed_logs.h"

#include <algorithm>

#include "store/reader/replicas.h"

namespace lastin {
namespace {

// A survey may cost a sync, or a wait of 0.4 s if no replica takes the copy.
constexpr std::size_t kMostSurveyedAlone = 8;
constexpr std::ptrdiff_t kMostLogsInRequest = 2'048;
constexpr Nanos kBulkCopyLimit = 4 * kSecond;

bool lacks_second_copy(const Quorum& quorum) {
  return quorum.final_end() < quorum.top() && quorum.copies().size() > 1;
}

std::optional<Reply> ask_once(Channel& channel, Slot slot, Request request) {
  Poll poll(channel, std::move(request), {&slot, 1});
  poll.hear_all(kBulkCopyLimit);
  if (!poll.voters()[0].settled) poll.give_up();
  return std::move(poll.voters()[0].reply);
}

// Gives the target what the source has in those ranges, as far as both will.
void copy_ranges(Channel& channel, const Catalogue& seen, Slot source, Slot target,
                 std::vector<ReadRange> ranges) {
  while (!ranges.empty()) {
    const auto asked = ranges.end() - std::min(std::ssize(ranges), kMostLogsInRequest);
    std::optional<Reply> read = ask_once(channel, source, Read{{asked, ranges.end()}});
    if (!read) return;
    Write write{{seen.runs.at(asked->log.run)}};
    for (Slice& slice : read->slices) {
      const auto known = seen.logs.find(slice.log.id);
      if (known != seen.logs.end() && known->second.log() == slice.log && !slice.entries.empty())
        write.parcels.push_back({slice.log, std::move(slice.entries)});
    }
    if (write.parcels.empty()) return;
    const std::optional<Reply> ack = ask_once(channel, target, std::move(write));
    if (!ack) return;
    std::map<LogId, Generation> ends;
    for (const Slice& slice : ack->slices) ends[slice.log.id] = slice.extent.end;
    bool moved = false;
    for (ReadRange& range : std::span(asked, ranges.end())) {
      moved = moved || ends[range.log] > range.from;
      range.from = std::max(range.from, ends[range.log]);
    }
    if (!moved) return;
    std::erase_if(ranges, [](const ReadRange& range) { return range.from >= range.end; });
  }
}

// Has the entries before each log's goal copied to the second furthest replica, and what is still
// alone then to the third. Returns the catalogue after that.
Catalogue copy_together(Channel& channel, const std::map<LogId, Generation>& goals) {
  const RunId run = goals.begin()->first.run;
  // A writer's own second copies have mostly arrived by now.
  Catalogue now = read_catalogue(channel, run, kShortWait);
  std::map<LogId, Slot> tried;
  for (std::size_t round = 1; round < kReplicas && now.runs.contains(run); ++round) {
    std::map<std::pair<Slot, Slot>, std::vector<ReadRange>> routes;
    for (const auto& [id, quorum] : now.logs) {
      const auto goal = goals.find(id);
      if (goal == goals.end() || quorum.final_end() >= goal->second) continue;
      const std::vector<Quorum::Copy>& copies = quorum.copies();
      for (const Quorum::Copy& copy : copies) {
        const Slot slot = copy.state.slot;
        if (quorum.end_of(copy) >= std::min(goal->second, quorum.top()) ||
            (tried.contains(id) && tried[id] == slot))
          continue;
        routes[{copies[0].state.slot, tried[id] = slot}].push_back(
            {id, quorum.end_of(copy), goal->second});
        break;
      }
    }
    if (routes.empty()) break;
    for (auto& [route, ranges] : routes)
      copy_ranges(channel, now, route.first, route.second, std::move(ranges));
    now = read_catalogue(channel, run, kShortWait);
  }
  return now;
}

// Nothing if the catalogue does not say why the log is in doubt.
std::optional<Progress> after_copying(const Catalogue& catalogue, LogId log) {
  const auto found = catalogue.logs.find(log);
  if (found == catalogue.logs.end()) return std::nullopt;
  Progress progress = found->second.progress();
  if (!found->second.in_doubt()) return progress;
  progress.doubt = lone_entries_doubt(found->second);
  progress.doubts_only_lone = !progress.doubt.empty();
  if (progress.doubt.empty()) progress.doubt = catalogue.doubt;
  return progress.doubt.empty() ? std::nullopt : std::optional(std::move(progress));
}

}  // namespace

std::vector<Progress> survey_listed(Channel& channel, const Catalogue& catalogue,
                                    bool (Log::*wanted)() const) {
  std::map<LogId, Generation> goals;
  for (const auto& [id, quorum] : catalogue.logs) {
    if ((quorum.log().*wanted)() && lacks_second_copy(quorum)) goals[id] = quorum.top();
  }
  const Catalogue later =
      goals.size() > kMostSurveyedAlone ? copy_together(channel, goals) : Catalogue();
  std::vector<Progress> found;
  for (const auto& [id, quorum] : catalogue.logs) {
    if (!(quorum.log().*wanted)()) continue;
    Progress& progress = found.emplace_back(quorum.progress());
    if (lacks_second_copy(quorum)) {
      std::optional<Progress> now = after_copying(later, id);
      if (!now || now->end < progress.end) now = survey(channel, quorum.log());
      now->copies = progress.copies;
      now->hosts = progress.hosts;
      progress = std::move(*now);
    } else if (quorum.in_doubt()) {
      progress.doubt = catalogue.doubt;
      if (progress.doubt.empty()) progress = survey(channel, quorum.log());
    }
  }
  return found;
}

}  // namespace lastin
