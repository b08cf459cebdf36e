#include "agent/links/link_trial.h"

#include <algorithm>
#include <array>

#include "agent/links/transfer.h"

namespace lastin::agent {
namespace {

constexpr std::size_t kMostSuspects = 8;
// One shows latency, and the other bandwidth.
constexpr std::array<std::size_t, 2> kEchoBytes{0, 48 << 10};
// An agent may wait for a core before its message leaves, so only the quickest counts.
constexpr std::size_t kEchoesOfASize = 3;

using EchoTimes = std::map<NodeId, Nanos>;

std::optional<NodeId> far_slowest(const EchoTimes& times_ns) {
  const auto slowest = std::ranges::max_element(times_ns, {}, &EchoTimes::value_type::second);
  const bool stands_out = std::ranges::all_of(times_ns, [&](const auto& other) {
    return other.first == slowest->first || slowest->second > 3 * other.second + kLeastLinkDelayNs;
  });
  return stands_out ? std::optional(slowest->first) : std::nullopt;
}

}  // namespace

struct LinkTrials::Trial {
  LinkRequests::Request request;
  std::set<NodeId> agents;
  std::array<EchoTimes, kEchoBytes.size()> quickest_ns;
  std::size_t rounds = 0;
  std::size_t unanswered = 0;
};

bool LinkTrials::can_try(const std::set<NodeId>& suspects) const {
  return suspects.size() > 1 && suspects.size() <= kMostSuspects && world_.agents.size() > 2;
}

void LinkTrials::run(const std::set<NodeId>& suspects, Done done) {
  const std::vector<NodeId>& all = world_.agents;
  const auto own =
      static_cast<std::size_t>(std::ranges::lower_bound(all, placement_.self()) - all.begin());
  for (std::size_t i = 1; i <= suspects.size(); ++i) {
    const NodeId other = all[(own + i) % all.size()];
    if (!suspects.contains(other)) return ask_witness(other, suspects, std::move(done));
  }
  // All hosts are suspects, and to the slow one the others seem alike.
  ask_witness(all[0], suspects,
              [this, suspects, done = std::move(done)](std::optional<NodeId> slow) {
                slow ? done(slow) : ask_witness(world_.agents[1], suspects, done);
              });
}

void LinkTrials::ask_witness(NodeId witness, const std::set<NodeId>& suspects, Done done) {
  const auto write = [&](ByteWriter& out) {
    for (const NodeId agent : suspects) {
      if (agent != witness) out.id(agent);
    }
  };
  requests_.send(witness, LinkRequests::Kind::trial, write,
                 [this, done = std::move(done)](ByteReader& in, Nanos /*round_trip_ns*/) {
                   done(in.done() ? std::nullopt : std::optional(placement_.read_agent(in)));
                 });
}

void LinkTrials::on_request(const LinkRequests::Request& request, ByteReader& in) {
  if (request.kind == LinkRequests::Kind::echo)
    return requests_.reply(request, [&](ByteWriter& out) { out.bytes(in.rest()); });
  const auto trial = std::make_shared<Trial>(Trial{request});
  while (!in.done()) trial->agents.insert(placement_.read_agent(in));
  if (!can_try(trial->agents)) throw Malformed("a trial has too few or too many hosts");
  send_echoes(trial);
}

void LinkTrials::send_echoes(const std::shared_ptr<Trial>& trial) {
  const std::size_t size = trial->rounds / kEchoesOfASize;
  if (size > 0) {
    const std::optional<NodeId> slow = far_slowest(trial->quickest_ns.at(size - 1));
    if (slow || size == kEchoBytes.size()) {
      return requests_.reply(trial->request, [&](ByteWriter& out) {
        if (slow) out.id(*slow);
      });
    }
  }
  ++trial->rounds;
  trial->unanswered = trial->agents.size();
  const std::string padding(kEchoBytes.at(size), '\0');
  for (const NodeId agent : trial->agents) {
    const auto on_echo = [this, trial, size, agent](ByteReader& /*in*/, Nanos time_ns) {
      Nanos& quickest_ns = trial->quickest_ns.at(size).try_emplace(agent, time_ns).first->second;
      quickest_ns = std::min(quickest_ns, time_ns);
      if (--trial->unanswered == 0) send_echoes(trial);
    };
    requests_.send(
        agent, LinkRequests::Kind::echo, [&](ByteWriter& out) { out.bytes(padding); }, on_echo);
  }
}

}  // namespace lastin::agent
