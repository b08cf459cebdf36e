// How a survey of peers stays small. Work is common only if three quarters of the ranks did it, so
// a few that were on time settle most questions, however many ranks and hosts there are.
#include <numeric>
#include <utility>

#include "agent/walk/path.h"
#include "agent/walk/survey.h"

namespace lastin::agent {
namespace {

struct SampleSize {
  std::uint64_t enough_on_time;  // If three quarters were late, four are on time once in 256.
  std::uint64_t most_voters;     // Of this host.
  std::size_t hosts;
};

// Little is at stake in a run that was late by under a millisecond, and there are many of those.
SampleSize sample_size(const Question& question) {
  const bool is_short = question.to - question.from - *question.peers.typical_ns < kMilli;
  return is_short ? SampleSize{4, 16, 4} : SampleSize{8, 32, 16};
}

// Calls take(node) until that returns false. By the golden ratio, any few in a row are spread
// evenly, and do not fall in step with a grid's rows.
void each_spread(std::span<const NodeId> nodes, const Question& question, auto take) {
  if (nodes.empty()) return;
  std::size_t stride = nodes.size() * 382 / 1'000 + 1;
  while (std::gcd(stride, nodes.size()) > 1) ++stride;
  std::size_t at = timeline::mixed(question.from.ns, 0) % nodes.size();
  for (std::size_t left = nodes.size(); left > 0 && take(nodes[at]); --left)
    at = (at + stride) % nodes.size();
}

std::uint64_t votes_on_time(const Peers& peers) {
  const PeerVotes& votes = peers.at_once.whole;
  return votes.size() - votes.late() - votes.without_evidence();
}

bool were_all_late(const Peers& peers) { return peers.at_once.whole.late() == peers.voters(); }

}  // namespace

Peers Surveys::poll(const Question& question) {
  if (!question.peers.typical_ns) return answer(question).peers;
  const SampleSize size = sample_size(question);
  return poll(question, size.enough_on_time, size.most_voters);
}

Peers Surveys::poll(const Question& question, std::uint64_t enough_on_time,
                    std::uint64_t most_voters) {
  // As at each tick of the kernel's timer, which comes to all cores at once.
  constexpr std::uint64_t kEnoughInterrupted = 6;
  const bool is_brief =
      question.to - question.from - question.peers.typical_ns.value_or(0) < kInterruptNs;
  Peers peers;
  each_spread(question.awaited.front().group->local, question, [&](NodeId rank) {
    if (rank == question.waiter) return true;
    peers.add(question.peers, ranks_, clock_, ranks_.find(rank), question.from, question.to);
    if (peers.stopped > 0) return true;
    if (is_brief && peers.voters() >= kEnoughInterrupted && were_all_late(peers)) return false;
    const std::uint64_t on_time = votes_on_time(peers);
    return peers.voters() < most_voters &&
           (on_time < enough_on_time || 4 * on_time < 3 * peers.voters());
  });
  return peers;
}

void Surveys::ask_peers(const Question& question, Done done) {
  const std::vector<NodeId>& agents = question.awaited.front().group->agents;
  if (!question.peers.typical_ns || agents.size() <= sample_size(question).hosts + 1)
    return ask(question, others(question), std::move(done));
  const SampleSize size = sample_size(question);
  std::vector<NodeId> some;
  each_spread(agents, question, [&](NodeId agent) {
    if (agent != placement_.self()) some.push_back(agent);
    return some.size() < size.hosts;
  });
  Question sample = question;
  sample.peers.most_voters = size.enough_on_time;
  ask(sample, some, [this, question, size, done = std::move(done)](const Answer& answer) {
    const Peers& peers = answer.peers;
    const bool clear = 2 * votes_on_time(peers) >= peers.voters() || were_all_late(peers);
    if (clear && peers.voters() >= size.hosts && peers.stopped == 0) return done(answer);
    ask(question, others(question), done);
  });
}

}  // namespace lastin::agent
