// How a walk finds who ended a wait for messages from other hosts. Asking them all, hearing their
// answers and then moving takes three rounds of messages. Instead the walk itself visits them, the
// likeliest first, and stays with the first whose post came just before the wait's end
// (journal/walks-between-hosts.md).
#include <algorithm>
#include <utility>

#include "agent/walk/walker.h"

namespace lastin::agent {
namespace {

// Beyond so many, asking all at once takes fewer rounds.
constexpr std::size_t kMostHostsToured = 4;
// Of two posts that are so close, either has held the waiter up.
constexpr Nanos kTieOfPostsNs = 25 * kMicro;

// No other peer's post can have been much later.
bool ended_the_wait(const std::optional<Answer::Lead>& lead, const Question& question,
                    std::optional<Nanos> typical_ns) {
  if (!lead || lead->cursor.time > question.to) return false;
  const Nanos tie_ns = std::min(kTieOfPostsNs, (question.to - question.from) / 4);
  return question.to - lead->cursor.time <= std::min(typical_ns.value_or(0) + tie_ns, kCallFloorNs);
}

// The other hosts' messages, by host. A delay spreads through a grid in straight lines, so the peer
// that lies ahead comes first, and the one that the walk came from last. Empty for too many hosts.
std::vector<Question::Awaited> plan_tour(const Question& question, const Placement& placement) {
  const NodeId behind = question.followed.latest().value_or(question.waiter);
  const std::uint64_t ranks = placement.ranks();
  const auto ahead = static_cast<NodeId>((2 * raw(question.waiter) + ranks - raw(behind)) % ranks);
  const auto place_of = [&](const Question::Awaited& message) {
    const NodeId agent = placement.agent_of(message.peer());
    return std::tuple(agent != placement.agent_of(ahead), agent == placement.agent_of(behind),
                      agent);
  };
  std::vector<Question::Awaited> tour = question.awaited;
  std::erase_if(tour, [&](const auto& message) { return placement.is_local(message.peer()); });
  std::ranges::sort(tour, {}, [&](const Question::Awaited& message) {
    return std::tuple(place_of(message), message.key, message.action);
  });
  std::size_t hosts = 0;
  for (std::size_t i = 0; i < tour.size(); ++i)
    hosts += i == 0 || place_of(tour[i]) != place_of(tour[i - 1]) ? 1 : 0;
  if (hosts > kMostHostsToured) tour.clear();
  return tour;
}

}  // namespace

bool Walker::begin_tour(Wait& wait) {
  Walk& walk = wait.walk;
  const Question& question = wait.question;
  const std::optional<Baseline>& baseline = wait.op->call_series->baseline();
  const auto typical_ns = baseline ? std::optional(baseline->median_ns) : std::nullopt;
  const Answer near = surveys_.answer(question);
  if (ended_the_wait(near.lead, question, typical_ns)) return on_answer(wait, near);

  // A waiter that lost its core for long has to be judged here, so the walk would only come back.
  if (question.to - question.aim > kCallFloorNs || !question.exactly.empty() || walk.is_second())
    return ask_others(wait);
  std::vector<Question::Awaited> tour = plan_tour(question, placement_);
  if (tour.empty()) return ask_others(wait);
  walk.count_question(question);
  stays_on_laggard(wait, ranks_.find(walk.rank).lanes()[walk.lane], question.to - question.from);
  walk.open = {.end = wait.end,
               .entered = wait.call.from,
               .aim = question.aim,
               .error_ns = question.error_ns,
               .call = wait.op->call,
               .call_id = op_id_of(wait.call, walk.lane),
               .site = wait.op->site,
               .typical_ns = typical_ns,
               .opened = run_time_now(),
               .awaited = std::move(tour),
               .lead = near.lead,
               .forgotten = near.forgotten};
  return true;
}

void Walker::visit(Wait& wait) {
  Walk& walk = wait.walk;
  OpenWait& open = *walk.open;
  Question& question = wait.question;
  question.about = Question::About::posts;
  question.waiter = walk.rank;
  question.from = std::max(open.entered, walk.since);
  question.to = open.end.time;
  question.aim = open.aim;
  question.error_ns = open.error_ns;
  question.awaited = open.awaited;
  question.followed = walk.followed;
  question.exactly = {};
  surveys_.read_until(question);
  Answer found = surveys_.answer(question);
  if (open.lead) found.add(*open.lead);
  open.lead = found.lead;
  open.forgotten = open.forgotten || found.forgotten;
  std::erase_if(open.awaited, [&](const auto& one) { return placement_.is_local(one.peer()); });
  if (!open.awaited.empty() && !ended_the_wait(open.lead, question, open.typical_ns)) return;

  open.awaited.clear();
  walk.count_asking(run_time_now() - open.opened);
  if (!open.lead || question.to - open.lead->cursor.time > kCallFloorNs) {
    // The rest of the wait needs a reason, which the waiter's host looks for.
    walk.cursor = open.end;
    return;
  }
  const RunTime released =
      std::clamp(open.lead->cursor.time, question.from, std::max(question.from, question.to));
  Link link{walk.rank, open.call, open.call_id, question.to - released};
  if (open.typical_ns) link.typical_ns = std::min(link.duration_ns, *open.typical_ns);
  learn_call(walk, typicals_.series(~open.site), link.duration_ns);
  walk.add_call(std::move(link), PathKind::message);
  walk.follow(*open.lead, open.entered, released - question.from);
  walk.open.reset();
}

RunTime Walker::run_time_now() {
  const LocalTime now = post_.now();
  const auto [earliest, latest] = clock_.bounds({now, now});
  return earliest + (latest - earliest) / 2;
}

}  // namespace lastin::agent
