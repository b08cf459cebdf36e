#include "store/reader/catalogue.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "store/collector/archive.h"
#include "store/reader/run_pattern.h"

namespace lastin {
namespace {

constexpr std::size_t kNearMatches = 5;

bool whole(const Poll& poll) {
  const auto unsure = [](const Poll::Voter& voter) {
    return !voter.reply || !voter.reply->state.sure_of_all() || !voter.reply->problem.empty();
  };
  return std::ranges::count_if(poll.voters(), unsure) <= 1;
}

// By themselves. That takes two, and two hosts where the collectors have several.
bool absent_could_save(const Poll& poll) {
  std::vector<Slot> absent;
  for (const Poll::Voter& voter : poll.voters()) {
    if (!voter.reply) absent.push_back(voter.slot);
  }
  const auto puts_them_together = [&](const Poll::Voter& voter) {
    if (!voter.reply) return false;
    const std::vector<std::string>& hosts = voter.reply->state.slot_hosts;
    return hosts.size() == poll.voters().size() && std::ranges::all_of(absent, [&](Slot slot) {
             return hosts[raw(slot)] == hosts[raw(absent.front())];
           });
  };
  return absent.size() > 1 && std::ranges::none_of(poll.voters(), puts_them_together);
}

std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t j = 1; j <= b.size(); ++j) {
      const std::size_t replaced = diagonal + (letter == b[j - 1] ? 0 : 1);
      diagonal = row[j];
      row[j] = std::min({replaced, row[j] + 1, row[j - 1] + 1});
    }
  }
  return row.back();
}

std::string nearest(std::string_view wanted, const std::vector<std::string>& names) {
  wanted = wanted.substr(0, kMaxNameBytes);
  std::vector<std::pair<std::size_t, std::string_view>> ranked;
  ranked.reserve(names.size());
  for (const std::string& name : names) {
    ranked.emplace_back(name.find(wanted) != name.npos ? 0 : edit_distance(wanted, name), name);
  }
  std::ranges::sort(ranked);
  std::vector<std::string_view> best;
  for (const auto& [distance, name] : ranked) {
    if (best.size() < kNearMatches) best.push_back(name);
  }
  return fmt::format("the nearest {}: {}", best.size() == 1 ? "is" : "are", fmt::join(best, ", "));
}

std::uint64_t generations_of(const Slice& slice) {
  return slice.extent.generations_end() - slice.log.info.first;
}

}  // namespace

Catalogue catalogue_so_far(const Poll& poll) {
  Catalogue catalogue;
  std::map<LogId, const Slice*> fullest;
  for (const Poll::Voter& voter : poll.voters()) {
    if (!voter.reply) continue;
    if (voter.reply->problem == kDamagedHosts) catalogue.damaged_hosts.insert(voter.slot);
    for (const RunFacts& run : voter.reply->runs) {
      RunFacts& merged = catalogue.runs.try_emplace(run.info.id, run).first->second;
      merged.merge(run);
      if (merged.info.hosts.empty()) merged.info.hosts = run.info.hosts;
    }
    for (const Slice& slice : voter.reply->slices) {
      // A writer that lost a dispute over the name may have left its log, with no generations.
      const Slice*& best = fullest[slice.log.id];
      if (best == nullptr || generations_of(slice) > generations_of(*best)) best = &slice;
    }
  }
  for (const auto& [id, slice] : fullest) catalogue.logs.emplace(id, slice->log);
  for (const Poll::Voter& voter : poll.voters()) {
    if (!voter.reply) continue;
    std::map<LogId, const Slice*> held;
    for (const Slice& slice : voter.reply->slices) held[slice.log.id] = &slice;
    for (auto& [id, quorum] : catalogue.logs) quorum.add(*voter.reply, held[id]);
  }
  if (!whole(poll)) catalogue.doubt = poll.doubt("what the store holds");
  const auto lacks_job = [](const Poll::Voter& voter) {
    return voter.reply && voter.reply->lacks_job;
  };
  catalogue.may_lack_runs = (poll.voters().size() > kReplicas && absent_could_save(poll)) ||
                            std::ranges::count_if(poll.voters(), lacks_job) > 1;
  return catalogue;
}

Catalogue read_catalogue(Channel& channel, std::optional<RunId> run, Nanos grace_ns) {
  Poll poll(channel, List{run}, all_slots(channel.slots()));
  poll.until([&] { return whole(poll); });
  poll.hear_all(grace_ns);
  return catalogue_so_far(poll);
}

Catalogue search_catalogue(Channel& channel, RunId run,
                           const std::function<bool(const Reply&)>& has_it) {
  Poll poll(channel, List{run}, all_slots(channel.slots()));
  const auto found = [&](const Poll::Voter& voter) { return voter.reply && has_it(*voter.reply); };
  poll.until([&] { return std::ranges::any_of(poll.voters(), found) || whole(poll); });
  return catalogue_so_far(poll);
}

bool shows_clean_end(const Catalogue& catalogue, RunId run) {
  const auto is_closed = [](const Quorum::Copy& copy) {
    return copy.extent && copy.extent->closing;
  };
  const auto facts = catalogue.runs.find(run);
  return catalogue.doubt.empty() && facts != catalogue.runs.end() && facts->second.note &&
         std::ranges::all_of(catalogue.logs, [&](const auto& log) {
           return std::ranges::count_if(log.second.copies(), is_closed) == kReplicas;
         });
}

std::set<LogId> find_nameless(Channel& channel) {
  Poll poll(channel, List{.orphans = true}, all_slots(channel.slots()));
  poll.hear_all(kLongWait);
  std::set<LogId> logs;
  for (const Poll::Voter& voter : poll.voters()) {
    if (voter.reply) logs.insert(voter.reply->orphans.begin(), voter.reply->orphans.end());
  }
  std::erase_if(logs, [&](LogId log) {
    const Catalogue known = read_catalogue(channel, log.run, kLongWait);
    const auto run = known.runs.find(log.run);
    return run != known.runs.end() && (run->second.deleted || known.logs.contains(log));
  });
  return logs;
}

StoreListing<Run> list_runs(const Catalogue& catalogue, bool with_ids) {
  std::vector<Run> runs;
  std::map<std::string_view, std::size_t> uses;
  for (const auto& [id, run] : catalogue.runs) uses[run.info.name] += run.deleted ? 0 : 1;
  for (const auto& [id, run] : catalogue.runs) {
    if (run.deleted) continue;
    const bool shared = with_ids || uses[run.info.name] > 1;
    runs.push_back({run.info, run.note, shared ? full_name(run.info) : run.info.name});
  }
  std::ranges::stable_sort(runs, {}, [](const Run& run) { return run.info.started_unix_ns; });
  return {std::move(runs), catalogue.doubt};
}

Run choose_run(const StoreListing<Run>& listing, std::string_view selector) {
  std::string doubt;
  const std::vector<Run> runs = listing.at_least(doubt);
  if (selector.empty() && !runs.empty()) return runs.back();
  std::vector<std::string> all;
  const Run* newest = nullptr;
  for (const Run& run : runs) {
    if (selector == full_name(run.info)) return run;
    if (selector == run.info.name) newest = &run;
    all.push_back(run.selector);
  }
  if (newest != nullptr) return *newest;
  if (const std::vector<Run> fitting = runs_that_fit(runs, selector); !fitting.empty()) {
    throw BadInput(
        fmt::format("this takes one run, such as {}; a pattern is for `runs`, `why`, `top`, "
                    "`profile` of steps and `export --by rank`",
                    fitting.back().selector));
  }
  if (!doubt.empty()) throw Unsure(doubt);
  if (all.empty()) throw NotFound("the store has no runs; record one with `lastin run`");
  throw NotFound(fmt::format("no run is named {}; {}", selector.substr(0, kMaxNameBytes),
                             nearest(selector, all)));
}

Log choose_barrier(const Catalogue& catalogue, const Run& run, std::string_view name) {
  std::vector<std::string> all;
  for (const auto& [id, quorum] : catalogue.logs) {
    if (!quorum.log().is_barrier()) continue;
    if (quorum.log().info.name == name) return quorum.log();
    all.push_back(quorum.log().info.name);
  }
  if (!catalogue.doubt.empty()) throw Unsure(catalogue.doubt);
  const bool cut_short = !run.note.value_or("").empty();
  throw NotFound(fmt::format(
      "run {} has no barrier named {}{}; {}", run.selector, name.substr(0, kMaxNameBytes),
      cut_short ? ", unless a host has left it in a file for `lastin recover`" : "",
      all.empty() ? "none of its barriers has reached the store" : nearest(name, all)));
}

}  // namespace lastin
