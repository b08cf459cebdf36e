#include "store/reader/status.h"

#include <algorithm>

#include "store/reader/catalogue.h"
#include "store/writer/writer.h"

namespace lastin {
namespace {

constexpr Nanos kInspectLimit = 500 * kMilli;

// Unlike a Poll, this wants the word of collectors that are catching up.
std::vector<CollectorStatus> inspect(Channel& channel, std::optional<RunId> run) {
  std::vector<CollectorStatus> collectors;
  std::set<Slot> unasked;
  std::set<Slot> asked;
  for (const Slot slot : all_slots(channel.slots())) {
    collectors.push_back({channel.name(slot), std::nullopt, "no answer"});
    unasked.insert(slot);
  }
  const LocalTime start = channel.now();
  const auto given_up = [&](Slot slot) { return channel.given_up_at.contains(slot); };
  while (!(unasked.empty() && asked.empty())) {
    const bool hopeless =
        std::ranges::all_of(unasked, given_up) && std::ranges::all_of(asked, given_up);
    const LocalTime deadline = start + (hopeless ? kInspectLimit / 5 : kInspectLimit);
    if (channel.now() >= deadline) break;
    std::erase_if(unasked, [&](Slot slot) {
      if (channel.busy(slot)) return false;
      channel.send(slot, Inspect{run});
      return asked.insert(slot).second;
    });
    for (Outcome& outcome : channel.wait(deadline)) {
      if (asked.erase(outcome.slot) == 0) continue;
      collectors[raw(outcome.slot)] = {channel.name(outcome.slot), std::move(outcome.reply),
                                       outcome.error};
    }
  }
  unasked.merge(asked);
  for (const Slot slot : unasked) {
    if (channel.connected(slot)) collectors[raw(slot)].error = kSlowToAnswer;
  }
  return collectors;
}

bool has_replied(const CollectorStatus& collector) { return collector.reply.has_value(); }

using Heartbeats = std::map<std::pair<RunId, NodeId>, const HeardHeartbeat*>;

Heartbeats latest_heartbeats(const std::vector<CollectorStatus>& collectors) {
  Heartbeats latest;
  for (const CollectorStatus& collector : collectors) {
    if (!collector.reply) continue;
    for (const HeardHeartbeat& heard : collector.reply->heartbeats) {
      const HeardHeartbeat*& best = latest[{heard.heartbeat.run, heard.heartbeat.node}];
      if (best == nullptr || heard.age_ns < best->age_ns) best = &heard;
    }
  }
  return latest;
}

// A root that has missed two heartbeats is about to be heard or silent. "Running" would be out of
// date before it was read, so this waits to see which. Collectors that are away cost time enough.
std::vector<CollectorStatus> inspect_until_clear(Channel& channel, RunId run) {
  std::vector<CollectorStatus> collectors = inspect(channel, run);
  if (!std::ranges::all_of(collectors, has_replied)) return collectors;
  const Heartbeats heartbeats = latest_heartbeats(collectors);
  const auto first = heartbeats.find({run, NodeId{0}});
  if (first == heartbeats.end()) return collectors;
  const Nanos left_ns = kSilence - first->second->age_ns;
  if (left_ns <= 0 || left_ns > kHeartbeatPeriod) return collectors;
  for (const LocalTime due = channel.now() + left_ns; channel.now() < due;) channel.wait(due);
  return inspect(channel, run);
}

void judge(BarrierStatus& barrier, const Heartbeats& heartbeats,
           const std::vector<CollectorStatus>& collectors) {
  const Log& log = barrier.log;
  const auto first = heartbeats.find({log.id.run, NodeId{0}});
  if (first != heartbeats.end() && first->second->age_ns < kSilence) {
    barrier.silence = first->second->heartbeat.silent;
  }
  const auto root = heartbeats.find({log.id.run, log.info.root});
  if (root != heartbeats.end()) barrier.heard_ns = root->second->age_ns;
  if (!barrier.heard_ns || *barrier.heard_ns >= kSilence) {
    const auto answers = [&](Slot slot) {
      const std::optional<Reply>& reply = collectors.at(raw(slot)).reply;
      return reply && (reply->problem.empty() || !reply->heartbeats.empty());
    };
    if (std::ranges::count_if(log.replicas, answers) >= 2) {
      barrier.state = BarrierStatus::State::root_silent;
    }
    return;
  }
  barrier.state = BarrierStatus::State::running;
  for (const Waiting& waiting : root->second->heartbeat.waiting) {
    if (waiting.barrier != log.id.barrier) continue;
    barrier.state = BarrierStatus::State::waiting;
    barrier.open = waiting.open;
    barrier.missing = waiting.missing;
    // Node 0 speaks for all other silent nodes, and nobody for it.
    if (!barrier.run_info.mpi && (first == heartbeats.end() || first->second->age_ns >= kSilence))
      barrier.silence.on_own_host.add(NodeId{0});
  }
}

}  // namespace

std::vector<CollectorStatus> inspect_collectors(Channel& channel) {
  return inspect(channel, std::nullopt);
}

bool is_root_heard(Channel& channel, const Log& log) {
  const std::vector<CollectorStatus> collectors = inspect(channel, log.id.run);
  BarrierStatus barrier{.log = log};
  judge(barrier, latest_heartbeats(collectors), collectors);
  return barrier.root_heard();
}

Status read_status(Channel& channel, std::optional<RunId> only) {
  Status status;
  const std::vector<Run> runs =
      list_runs(read_catalogue(channel, std::nullopt)).at_least(status.doubt);
  // Runs share collectors, unless a job has its own. A channel names those of the last run asked
  // for.
  struct Set {
    RunId run{};
    std::vector<std::size_t> barriers;
    Nanos latest_start_ns = 0;
  };
  std::map<std::string, Set> sets;
  for (const Run& run : runs) {
    if ((run.note && run.note != kAbandoned) || (only && run.info.id != *only)) continue;
    Poll poll(channel, List{run.info.id}, all_slots(channel.slots()));
    const bool heard = poll.hear_most();
    Catalogue catalogue = catalogue_so_far(poll);
    if (!heard) status.doubt = catalogue.doubt;
    Set& set = sets.try_emplace(channel.name(Slot{}), Set{run.info.id}).first->second;
    set.latest_start_ns = run.info.started_unix_ns;
    for (const auto& [id, quorum] : catalogue.logs) {
      const auto closed = [](const Quorum::Copy& copy) {
        return copy.extent && copy.extent->closing;
      };
      if (!quorum.log().is_barrier() || std::ranges::any_of(quorum.copies(), closed)) continue;
      set.barriers.push_back(status.barriers.size());
      status.barriers.push_back({.run = run.selector,
                                 .log = quorum.log(),
                                 .saved_to = quorum.progress().end,
                                 .run_info = catalogue.runs[run.info.id].info});
    }
  }
  std::vector<CollectorStatus> idle;
  // A job that gives no sign of life comes after any that does.
  std::optional<std::pair<bool, Nanos>> newest;
  for (const auto& [name, set] : sets) {
    std::vector<CollectorStatus> collectors = inspect_until_clear(channel, set.run);
    const Heartbeats heartbeats = latest_heartbeats(collectors);
    for (const std::size_t index : set.barriers)
      judge(status.barriers[index], heartbeats, collectors);
    const std::pair rank(std::ranges::any_of(collectors, has_replied), set.latest_start_ns);
    if (rank.first || !set.barriers.empty()) {
      for (CollectorStatus& one : newest < rank ? status.collectors : collectors) one.older = true;
      newest = std::max(newest.value_or(rank), rank);
      std::ranges::move(collectors, std::back_inserter(status.collectors));
    } else {
      idle = std::move(collectors);
    }
  }
  if (status.collectors.empty()) status.collectors = sets.empty() ? inspect(channel, only) : idle;
  return status;
}

}  // namespace lastin
