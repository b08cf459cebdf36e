#include "agent/missing/saved_stall.h"

#include <algorithm>

namespace lastin::agent {
namespace {

// If no rank waits, all are probably setting up or writing their output.
constexpr Nanos kShortestWithoutWaitsNs = 10 * kSecond;

bool any_living_waits(const JobStall& stall) {
  const NodeSet dead = stall.ranks(JobStall::Doing::dead);
  return std::ranges::any_of(stall.waits,
                             [&](const auto& wait) { return !wait.second.without(dead).empty(); });
}

JobStall worth_saving(const JobStall& whole, const JobStall& unusual) {
  const bool is_long = whole.seen_ns - whole.since_ns >= kShortestWithoutWaitsNs;
  // Many programs never call MPI_Finalize, and leave one rank to write their output.
  const bool all_live = !whole.empty() && whole.ranks(JobStall::Doing::dead).empty();
  if (any_living_waits(whole) || (all_live && is_long)) return whole;
  return any_living_waits(unusual) ? unusual : JobStall();
}

struct Waiters {
  explicit Waiters(const JobStall& stall) {
    for (const auto& [wait, ranks] : stall.waits) {
      all.add(ranks);
      if (wait.kind == JobStall::Wait::Kind::collective && wait.key == JobStall::kKeyOfFinalize)
        in_finalize.add(ranks);
    }
    in_other_calls = stall.ranks(JobStall::Doing::in_call).without(in_finalize);
  }

  NodeSet all;
  NodeSet in_finalize;
  NodeSet in_other_calls;
};

// Each rank that held the others up has gone into MPI_Finalize, and left them where they were.
bool holders_gave_up(const JobStall& before, const JobStall& now) {
  const NodeSet holders = before.ranks().without(Waiters(before).all);
  const Waiters waiters(now);
  return !holders.empty() && holders.without(waiters.in_finalize).empty() &&
         waiters.all != waiters.in_finalize;
}

// A kill can make a waiter's call fail, or a holder's handler make one. Both take real progress.
bool has_gone_on(const JobStall& before, const JobStall& now) {
  const NodeSet moved = before.ranks().without(now.ranks());
  const NodeSet moved_holders = moved.without(Waiters(before).all);
  return moved == before.ranks() || (!moved_holders.empty() && moved_holders != moved);
}

// Where only a part stood still, that may have been idle, and the others now wait for the dead.
bool has_spread(const JobStall& before, const JobStall& now) {
  const Waiters waiters(now);
  const NodeSet living = waiters.all.without(now.ranks(JobStall::Doing::dead));
  return before.partial &&
         !living.without(waiters.in_finalize).without(Waiters(before).all).empty();
}

// All that has been added to a part's hang is the death of ranks that it does not wait for.
bool only_bystanders_died(const JobStall& before, const JobStall& now) {
  const NodeSet added = now.ranks().without(before.ranks());
  if (!before.partial || added.empty() || !added.without(now.ranks(JobStall::Doing::dead)).empty())
    return false;
  return std::ranges::none_of(before.waits, [&](const auto& entry) {
    const auto& [wait, waiters] = entry;
    if (!wait.among.empty()) return added.without(wait.among) != added;
    return std::ranges::any_of(waiters.nodes(), [&, distance = wait.key](NodeId rank) {
      return added.contains(static_cast<NodeId>(raw(rank) + distance));
    });
  });
}

// Ranks whose agents have fallen silent still wait, as long as all that held them up are seen not
// to have moved.
JobStall with_silent_waiters(JobStall now, const JobStall& before) {
  const NodeSet holders = before.ranks().without(Waiters(before).all);
  if (!before.partial || holders.empty() || !holders.without(now.ranks()).empty()) return now;
  if (const JobStall waiters = before.of(now.silent.without(now.ranks())); !waiters.empty())
    now.add(waiters);
  return now;
}

}  // namespace

void SavedStall::update(const JobStall& whole, const JobStall& heard, Stage stage) {
  const JobStall unusual = with_silent_waiters(heard, saved_);
  JobStall seen = unusual;
  seen.add(whole);
  const NodeSet dead = seen.ranks(JobStall::Doing::dead);
  const NodeSet were_alive = saved_.ranks().without(saved_.ranks(JobStall::Doing::dead));
  const NodeSet newly_dead = were_alive.without(were_alive.without(dead));
  const bool stands = !saved_.empty() && saved_.ranks().without(seen.ranks()).empty();
  if (stage == Stage::being_ended) {
    if (has_gone_on(saved_, seen)) saved_ = {};
  } else if (stage == Stage::finalized) {
    // Only a handler finalizes a rank that is inside another call.
    if (!stands || Waiters(seen).in_other_calls.empty()) saved_ = {};
  } else if (!dead.empty() && dead == seen.ranks()) {
    if (!stands) saved_ = {};
  } else if (stands && !has_spread(saved_, seen) &&
             (!newly_dead.empty() || holders_gave_up(saved_, seen) ||
              only_bystanders_died(saved_, seen))) {
    saved_.seen_ns = std::max(whole.seen_ns, unusual.seen_ns);
    saved_.dead_since = newly_dead;
  } else {
    saved_ = worth_saving(whole, unusual);
  }
}

}  // namespace lastin::agent
