#include "store/status.h"

#include <algorithm>

#include "store/catalogue.h"
#include "store/writer.h"

namespace lastin {
namespace {

constexpr Nanos kInspectLimit = 500 * kMilli;

// Unlike a Poll, this wants the word of collectors that are catching up.
std::vector<CollectorStatus> inspect(Channel& channel) {
  std::vector<CollectorStatus> collectors;
  std::set<Slot> unasked;
  std::set<Slot> asked;
  for (const Slot slot : all_slots(channel.slots())) {
    collectors.push_back({channel.name(slot), std::nullopt, "no answer"});
    unasked.insert(slot);
  }
  const LocalTime deadline = channel.now() + kInspectLimit;
  while (!(unasked.empty() && asked.empty()) && channel.now() < deadline) {
    std::erase_if(unasked, [&](Slot slot) {
      if (channel.busy(slot)) return false;
      channel.send(slot, Inspect{});
      return asked.insert(slot).second;
    });
    for (Outcome& outcome : channel.wait(deadline)) {
      if (asked.erase(outcome.slot) == 0) continue;
      collectors[raw(outcome.slot)] = {channel.name(outcome.slot), std::move(outcome.reply),
                                       outcome.error};
    }
  }
  return collectors;
}

using Pulses = std::map<std::pair<RunId, NodeId>, const HeardPulse*>;

Pulses latest_pulses(const std::vector<CollectorStatus>& collectors) {
  Pulses latest;
  for (const CollectorStatus& collector : collectors) {
    if (!collector.reply) continue;
    for (const HeardPulse& heard : collector.reply->pulses) {
      const HeardPulse*& best = latest[{heard.pulse.run, heard.pulse.node}];
      if (best == nullptr || heard.age_ns < best->age_ns) best = &heard;
    }
  }
  return latest;
}

void judge(BarrierStatus& barrier, const Pulses& pulses,
           const std::vector<CollectorStatus>& collectors) {
  const Log& log = barrier.log;
  const auto first = pulses.find({log.id.run, NodeId{0}});
  if (first != pulses.end() && first->second->age_ns < kSilence) {
    barrier.silent = first->second->pulse.silent;
  }
  const auto root = pulses.find({log.id.run, log.info.root});
  if (root != pulses.end()) barrier.heard_ns = root->second->age_ns;
  if (!barrier.heard_ns || *barrier.heard_ns >= kSilence) {
    const auto answers = [&](Slot slot) { return collectors.at(raw(slot)).reply.has_value(); };
    if (std::ranges::count_if(log.replicas, answers) >= 2) {
      barrier.state = BarrierStatus::State::root_silent;
    }
    return;
  }
  barrier.state = BarrierStatus::State::running;
  for (const Waiting& waiting : root->second->pulse.waiting) {
    if (waiting.barrier != log.id.barrier) continue;
    barrier.state = BarrierStatus::State::waiting;
    barrier.open = waiting.open;
    barrier.missing = waiting.missing;
  }
}

}  // namespace

Status read_status(Channel& channel, std::optional<RunId> only) {
  Status status;
  const Listing<Run> runs = list_runs(read_catalogue(channel, std::nullopt));
  status.doubt = runs.doubt;
  for (const Run& run : runs.items) {
    if (run.note || (only && run.info.id != *only)) continue;
    Poll poll(channel, List{run.info.id}, all_slots(channel.slots()));
    poll.hear_most();
    for (const auto& [id, census] : catalogue_so_far(poll).logs) {
      const auto closed = [](const Census::Copy& copy) {
        return copy.extent && copy.extent->closing;
      };
      if (std::ranges::any_of(census.copies(), closed)) continue;
      status.barriers.push_back(
          {.run = run.selector, .log = census.log(), .saved_to = census.progress().end});
    }
  }
  status.collectors = inspect(channel);
  const Pulses pulses = latest_pulses(status.collectors);
  for (BarrierStatus& barrier : status.barriers) judge(barrier, pulses, status.collectors);
  return status;
}

}  // namespace lastin
