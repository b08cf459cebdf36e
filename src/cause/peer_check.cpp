#include "cause/peer_check.h"

#include <algorithm>
#include <utility>

#include "cause/tracer.h"

namespace lastin {
namespace {

// Asking wakes the peers. Less than this is asked about only if it recurs, and then now and again.
constexpr Nanos kAskedExcessNs = kMilli;
constexpr std::size_t kMostSuspects = 4;
constexpr std::size_t kSpreadPeers = 6;
// For so long an answer stands for the same op's like runs.
constexpr Nanos kAnswerLifeNs = 250 * kMilli;
constexpr std::size_t kMostRecentOps = 64;

Nanos suspected_ns(const Link& link) {
  return link.unusual || !link.typical_ns ? link.duration_ns - link.typical_ns.value_or(0) : 0;
}

// With this one, three quarters of them lost at least half as much.
bool did_alike(const Link& link, const std::vector<Nanos>& peers_ns) {
  const auto alike = static_cast<std::size_t>(std::ranges::count_if(peers_ns, [&](Nanos peer_ns) {
    return link.typical_ns && peer_ns >= (*link.typical_ns + link.duration_ns) / 2;
  }));
  return alike > 0 && 4 * (alike + 1) >= 3 * (peers_ns.size() + 1);
}

}  // namespace

// The answer is the run of that op which overlaps the suspect's most, on the paths' common time.
void answer_peer_question(Ring& ring, Post& post, ByteReader& in) {
  const NodeId root = in.node();
  const auto kind = in.fixed<KindId>();
  const Nanos from_ns = in.span_ns();
  const Nanos to_ns = in.span_ns();
  Nanos overlap_ns = 0;
  Nanos duration_ns = -1;
  for (std::uint64_t id = raw(ring.newest()); const RingEntry* entry = ring.find(OpId{id}); --id) {
    const Nanos end_ns = entry->summary.end.at_ns;
    if (entry->kind == nullptr || entry->kind->id != kind) continue;
    if (end_ns <= from_ns) break;
    const Nanos own_ns = std::min(end_ns, to_ns) - std::max(end_ns - entry->duration_ns, from_ns);
    if (own_ns > overlap_ns)
      std::tie(overlap_ns, duration_ns) = std::pair(own_ns, entry->duration_ns);
  }
  ByteWriter& out = post.compose(MessageType::peer_answer);
  out.bytes(in.rest());
  out.zigzag(duration_ns);
  post.route(root, out.view());
}

// Some from all over the barrier, and two neighbours, for an op that few nodes run.
NodeSet PeerCheck::peers_of(NodeId node) const {
  const std::vector<NodeId> members = members_.nodes();
  const auto place =
      static_cast<std::size_t>(std::ranges::lower_bound(members, node) - members.begin());
  NodeSet peers;
  const auto add = [&](std::size_t offset) {
    if (const NodeId peer = members[(place + offset) % members.size()]; peer != node)
      peers.add(peer);
  };
  for (std::size_t i = 0; i <= kSpreadPeers; ++i) add(i * members.size() / (kSpreadPeers + 1));
  add(1);
  add(members.size() - 1);
  return peers;
}

void PeerCheck::ask(const Record& record, Nanos path_end_ns) {
  generation_ = record.generation;
  suspects_.clear();
  const auto suspect = [](const Link& link) {
    return link.unusual || suspected_ns(link) >= kAskedExcessNs;
  };
  const std::vector<Link>& links = record.chains.front().links;
  for (const Link& link : links) {
    const bool known =
        std::ranges::any_of(suspects_, [&](const Suspect& one) { return one.link.op == link.op; });
    if (suspect(link) && !known && suspects_.size() < kMostSuspects) {
      ask_about(link, path_end_ns, record.triggered_ns);
    }
    if (link.delayed_by == DelayedBy::folded) break;
    path_end_ns -= link.duration_ns + link.wait_ns;
  }
}

void PeerCheck::ask_about(const Link& link, Nanos end_ns, Nanos triggered_ns) {
  Suspect& suspect = suspects_.emplace_back(Suspect{link});
  if (link.typical_ns) {
    if (recent_.size() >= kMostRecentOps) recent_.clear();
    Recent& recent = recent_[link.op.hash()];
    const bool small = suspected_ns(link) < kAskedExcessNs;
    const bool recurs =
        triggered_ns < std::exchange(recent.seen_until_ns, triggered_ns + kAnswerLifeNs);
    const bool like = recent.alike
                          ? std::abs(link.duration_ns - recent.duration_ns) < suspected_ns(link) / 4
                          : small || recent.node == link.node;
    if (triggered_ns < recent.until_ns && like) {
      if (recent.alike) suspect.peers_ns = recent.peers_ns;
      return;
    }
    if (small && !recurs) return;
  }
  suspect.asked = true;
  for (const NodeId peer : peers_of(link.node).nodes()) {
    ByteWriter& out = post_.compose(MessageType::peer_question);
    out.id(post_.self());
    out.fixed(kind_id(link.op.name()));
    out.zigzag(end_ns - link.duration_ns);
    out.zigzag(end_ns);
    out.fixed(barrier_);
    out.id(generation_);
    out.varint(suspects_.size() - 1);
    post_.route(peer, out.view());
    ++unanswered_;
  }
}

void PeerCheck::on_answer(ByteReader& in) {
  if (in.id<Generation>() != generation_ || unanswered_ == 0) return;
  Suspect& suspect = suspects_[in.at_most(suspects_.size() - 1)];
  if (const Nanos duration_ns = in.span_ns(); duration_ns >= 0)
    suspect.peers_ns.push_back(duration_ns);
  --unanswered_;
}

void PeerCheck::judge_links(Record& record) const {
  for (const Suspect& suspect : suspects_) {
    if (suspect.link.typical_ns || suspect.peers_ns.empty()) continue;
    std::vector<Nanos> peers_ns = suspect.peers_ns;
    std::ranges::sort(peers_ns);
    const Nanos typical_ns = peers_ns[(peers_ns.size() - 1) / 2];
    // So few runs say little about jitter.
    const Nanos ordinary_ns =
        std::max({kAskedExcessNs, typical_ns / 5, 4 * (typical_ns - peers_ns.front())});
    if (suspect.link.duration_ns - typical_ns <= ordinary_ns) continue;
    for (Chain& chain : record.chains) {
      for (Link& link : chain.links) {
        if (link.node != suspect.link.node || link.op_id != suspect.link.op_id || link.typical_ns)
          continue;
        link.typical_ns = typical_ns;
        link.unusual = true;
      }
    }
  }
}

void PeerCheck::set_scopes(Record& record) {
  for (Suspect& suspect : suspects_) {
    const Link& link = suspect.link;
    const bool alike = did_alike(link, suspect.peers_ns);
    const auto set_scope = [&](Cause& cause) {
      // A node that lost twice as much as the slowest of its peers has a delay of its own.
      const Nanos theirs_ns = std::ranges::max(suspect.peers_ns) - *link.typical_ns;
      if (cause.kind == CauseKind::op && cause.op == link.op &&
          cause.excess_ns() / cause.runs <= 2 * theirs_ns) {
        cause.scope = CauseScope::all;
      }
    };
    if (alike && record.cause) {
      set_scope(*record.cause);
      std::ranges::for_each(record.other_causes, set_scope);
    }
    if (!suspect.asked || !link.typical_ns) continue;
    recent_[link.op.hash()] = {record.triggered_ns + kAnswerLifeNs,
                               record.triggered_ns + kAnswerLifeNs,
                               link.node,
                               alike,
                               link.duration_ns,
                               std::move(suspect.peers_ns)};
  }
}

}  // namespace lastin
