#include "query/live/hang.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <span>
#include <utility>

#include "query/live/wait_graph.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

constexpr std::size_t kMostGroupsInText = 12;
constexpr std::size_t kMostFramesInText = 6;
constexpr std::size_t kFramesInSummary = 2;

struct DoingWords {
  const char* state;
  const char* text;
  const char* before_stack;
};
constexpr std::array<DoingWords, 7> kDoingWords{{{"stopped", "stopped", " in "},
                                                 {"blocked", "blocked", " in "},
                                                 {"running", "running", " in "},
                                                 {"outside_mpi", "outside MPI", " since "},
                                                 {"polling", "polling MPI", " in "},
                                                 {"in_mpi", "inside MPI", ", in "},
                                                 {"dead", "dead", ", last seen in "}}};

std::string ranks_phrase(const NodeSet& ranks) {
  return fmt::format("rank{} {}", ranks.size() == 1 ? "" : "s", nodes_text(ranks));
}

// Empty unless one host has them all.
std::string on_their_host(const NodeSet& ranks, const RunInfo& run) {
  const auto host = std::ranges::find_if(
      run.hosts, [&](const HostInfo& one) { return ranks.without(one.nodes).empty(); });
  return host != run.hosts.end() && run.hosts.size() > 1 ? " on host " + host->name : "";
}

std::string doing_text(const JobStall::Place& place, std::size_t most_frames) {
  const DoingWords& words = kDoingWords.at(raw(place.doing));
  std::string text = words.text;
  const char* joint = words.before_stack;
  for (const auto& [function, source] :
       std::span(place.stack).first(std::min(place.stack.size(), most_frames))) {
    text += std::exchange(joint, " < ") + function;
    if (!source.empty()) text += fmt::format(" ({})", source);
  }
  return text;
}

std::string hang_verdict(const JobStall& stall, const WaitEnds& ends, const RunInfo& run) {
  std::vector<std::string> parts;
  if (!ends.holders.empty()) {
    parts.push_back("held up by " + ranks_phrase(ends.holders) + on_their_host(ends.holders, run));
    for (const auto& [place, ranks] : stall.places) {
      if (ends.holders.without(ranks).empty())
        parts.back() += ", " + doing_text(place, kFramesInSummary);
    }
    if (const NodeSet dead = ends.holders.without(ends.holders.without(stall.dead_since));
        !dead.empty()) {
      parts.push_back(dead == ends.holders ? "since dead" : ranks_phrase(dead) + " since dead");
    }
  }
  if (!ends.cycle.empty()) {
    parts.push_back(fmt::format("with {} waiting for {}", ranks_phrase(ends.cycle),
                                ends.cycle.size() == 1 ? "itself" : "each other"));
  }
  if (const NodeSet silent = ends.unheard.without(ends.going_on); !silent.empty()) {
    parts.push_back("with no word from the agents of " + count_text(silent.size(), kRank));
  } else if (parts.empty()) {
    parts.emplace_back(ends.waiting.empty() ? "with no rank missing from another's call"
                                            : "and the records do not tell who held it up");
  }
  return fmt::format("{}{}", fmt::join(parts, ", and "),
                     ends.may_be_idle ? "; the others go on, so this part may only be idle" : "");
}

// Those that hold the job up come first, and then the smaller groups.
Json like_ranks_json(const JobStall& stall, const WaitEnds& ends, const RunInfo& run) {
  std::vector<std::pair<JobStall::Place, NodeSet>> places(stall.places.begin(), stall.places.end());
  std::ranges::stable_sort(places, {}, [&](const auto& entry) {
    const NodeSet& ranks = entry.second;
    return std::pair(ranks.without(ends.holders).without(ends.cycle) == ranks, ranks.size());
  });
  Json groups = Json::array();
  for (const auto& [place, ranks] : places) {
    Json stack = Json::array();
    for (const auto& [function, source] : place.stack)
      stack.push_back({{"function", function}, {"source", text_or_null(source)}});
    groups.push_back(
        {{"ranks", ranks.to_string()},
         {"state", kDoingWords.at(raw(place.doing)).state},
         {"stack", std::move(stack)},
         {"text", fmt::format("{}{}: {}", ranks_phrase(ranks), on_their_host(ranks, run),
                              doing_text(place, kMostFramesInText))}});
  }
  return groups;
}

JobStall last_stall(Reader& reader, const RunInfo& run) try {
  // One log tells it all, and has its own doubt.
  for (std::string doubt; const Progress& facts : reader.facts(run.id).at_least(doubt)) {
    if (facts.log.info.name != kStallLog || facts.saved == 0 || !facts.doubt.empty()) continue;
    const std::optional<Entry> last = reader.entry(facts.log, Generation{raw(facts.end) - 1});
    if (last && last->kind == EntryKind::totals) return decode_job_stall(last->bytes, run.nodes);
  }
  return {};
} catch (const Unsure&) {
  return {};
}

}  // namespace

Json hang_json(Reader& reader, const RunInfo& run, WaitEnds* found) {
  const JobStall stall = run.mpi ? last_stall(reader, run) : JobStall();
  if (stall.empty()) return {};
  const WaitEnds ends = follow_waits(stall, run.nodes);
  if (stall.partial && !ends.stuck) return {};
  if (found != nullptr) *found = ends;
  RunInfo with_hosts = run;
  try {
    if (run.hosts.empty())
      with_hosts = reader.find_run(fmt::format("{}@{}", run.name, to_hex(run.id))).info;
  } catch (const Unsure&) {
    with_hosts = run;  // The ranks are still right.
  }
  const Nanos duration_ns = stall.seen_ns - stall.since_ns;
  const std::string part = ends.going_on.empty() ? "" : " in " + ranks_phrase(ends.still);
  return {{"since_ns", stall.since_ns},
          {"duration_ns", duration_ns},
          {"held_up_by", ends.holders.to_string()},
          {"cycle", ends.cycle.to_string()},
          {"waiting", ends.waiting.to_string()},
          {"unheard", ends.unheard.without(ends.going_on).to_string()},
          {"still", ends.still.to_string()},
          {"may_be_idle", ends.may_be_idle},
          {"summary", fmt::format("stood still{} for {}, {}", part, time_text(duration_ns),
                                  hang_verdict(stall, ends, with_hosts))},
          {"groups", like_ranks_json(stall, ends, with_hosts)}};
}

std::vector<std::string> hang_lines(const Json& hang) {
  const Json& groups = hang["groups"];
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < std::min(groups.size(), kMostGroupsInText); ++index)
    lines.push_back("  " + text_of(groups[index]["text"]));
  if (groups.size() > lines.size())
    lines.push_back(fmt::format("  and {} more, which --json lists", groups.size() - lines.size()));
  return lines;
}

}  // namespace lastin::query
