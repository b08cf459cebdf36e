#include "agent/links/link_verdict.h"

#include <algorithm>
#include <set>

namespace lastin::agent {
namespace {

// Smaller messages all take as long.
constexpr std::uint64_t kSmallBytes = 1'024;
// A library may send up to so much before the receiver is ready.
constexpr std::uint64_t kMostEagerBytes = 64 << 10;
constexpr double kMostScaled = 8;
// A single transfer is held up for less by an interrupt, or by a hypervisor.
constexpr Nanos kLeastSingleDelayNs = 20 * kMilli;
constexpr std::size_t kRunsToPersist = 3;
// The slowest healthy network has 1 Gbit/s.
constexpr double kMostNsForAByte = 8;

using Agents = std::set<NodeId>;

struct BothEnds {
  AwaitedMessage near;
  FarEnd end;

  [[nodiscard]] std::uint64_t bytes() const {
    return std::max({near.sent_bytes, end.sent_bytes, kSmallBytes});
  }
  [[nodiscard]] bool needed_its_peer() const { return near.inbound || bytes() > kMostEagerBytes; }
};

// The layout whose packing is surely in a message's time. The call's widest may be that of another
// message, as where a rank packs only what it sends.
timeline::Spread sure_spread(const NearEnd& call, const BothEnds& message) {
  if (!message.needed_its_peer()) return 0;
  return call.messages.size() == 1 ? call.spread : std::min(call.spread, message.end.load.spread);
}

// The median run, by its time at the subject's load.
std::optional<UsualFlight> usual_of(const TransferSeries& series, const Load& load) {
  std::vector<UsualFlight> runs;
  for (const Transfer& run : series.runs) {
    const UsualFlight one{run.flight_ns.value_or(0), run.flight_load};
    if (run.flight_ns && one.scaled_to(load)) runs.push_back(one);
  }
  if (runs.size() < 2) return std::nullopt;
  std::ranges::sort(runs, {}, [&](const UsualFlight& one) { return one.scaled_to(load); });
  return runs[runs.size() / 2];
}

// Ranks queue for their host's interface, so its slowest stands for it. Of the hosts, it takes the
// slowest of the quickest one in `part`.
std::optional<UsualFlight> usual_between_hosts(const LinkEvidence& evidence, bool earlier,
                                               std::size_t part) {
  const Load& load = evidence.subject.load;
  const auto time_of = [&](const UsualFlight& one) { return one.scaled_to(load); };
  std::vector<UsualFlight> hosts;
  for (const auto& [agent, answer] : evidence.hosts) {
    std::vector<UsualFlight> ranks;
    for (const TransferSeries& series : answer.series) {
      if (series.earlier != earlier) continue;
      if (const auto usual = usual_of(series, load)) ranks.push_back(*usual);
    }
    if (!ranks.empty()) hosts.push_back(std::ranges::max(ranks, {}, time_of));
  }
  if (hosts.empty()) return std::nullopt;
  std::ranges::sort(hosts, {}, time_of);
  return hosts[hosts.size() / part];
}

// Most of a small job's hosts are neighbours of a slow one. So if `one_host` is slow, a few quick
// ones show what is usual. Otherwise it takes half.
std::optional<UsualFlight> usual_flight(const LinkEvidence& evidence, bool one_host) {
  const Load& load = evidence.subject.load;
  std::optional<UsualFlight> best;
  for (const auto& one : {one_host ? evidence.remembered : std::nullopt,
                          usual_between_hosts(evidence, false, one_host ? 6 : 2),
                          usual_between_hosts(evidence, true, 2)}) {
    if (one && one->scaled_to(load) && (!best || one->scaled_to(load) < best->scaled_to(load)))
      best = one;
  }
  return best;
}

class LinkJudge {
 public:
  LinkJudge(const LinkEvidence& evidence, const UsualFlight& usual, const Placement& placement)
      : evidence_(evidence),
        subject_(evidence.subject),
        usual_(usual),
        placement_(placement),
        own_(placement.agent_of(evidence.waiter)) {
    slow_.push_back({own_, hosts_of(evidence.waiter, subject_)});
    for (const auto& [agent, answer] : evidence.hosts) {
      for (const TransferSeries& series : answer.series) {
        if (!series.earlier) add(series);
      }
    }
  }

  [[nodiscard]] bool seems_slow() const {
    return exceeds(subject_, subject_.transfer_ns) && !shares_with_large_message();
  }

  [[nodiscard]] bool is_confirmed() const {
    const bool sure = exceeds(subject_, subject_.sure_ns);
    // The first message to a peer has to make the connection.
    if (sure && has_run_before_ && subject_.sure_ns >= kLeastSingleDelayNs) return true;
    return own_slow_runs_ >= kRunsToPersist && (sure || is_slow_both_ways());
  }

  // A slow host has a part in every slow exchange. Empty if none has in nearly all.
  [[nodiscard]] Agents common_hosts() const {
    std::map<NodeId, std::size_t> parts;
    std::size_t most = 0;
    for (const NodeId host : slow_.front().hosts) {
      for (const SlowRank& rank : slow_) parts[host] += rank.hosts.count(host);
      most = std::max(most, parts[host]);
    }
    Agents hosts = slow_.front().hosts;
    std::erase_if(hosts, [&](NodeId host) { return parts[host] < most; });
    return 4 * most >= 3 * slow_.size() ? hosts : Agents();
  }

  [[nodiscard]] Agents suspects() const {
    Agents hosts = common_hosts();
    if (hosts.empty()) hosts = slow_.front().hosts;
    // A host that loses some packets passes most messages quickly.
    if (Agents left = without_quick_ones(hosts); !left.empty() && like_slow_runs_ >= kRunsToPersist)
      hosts = std::move(left);
    const std::optional<NodeId>& known = evidence_.lately_slow;
    // A single delay may be another fault, such as a cut at the other end.
    if (known && hosts.contains(*known) && own_slow_runs_ >= kRunsToPersist) return {*known};
    return hosts;
  }

 private:
  struct SlowRank {
    NodeId agent{};
    Agents hosts;  // Its own, and those whose messages may have held it up.
  };

  [[nodiscard]] bool exceeds(const Transfer& run, Nanos time_ns) const {
    const std::optional<Nanos> usual_ns = usual_.scaled_to(run.load);
    return usual_ns && !run.peers.empty() && time_ns > link_limit_ns(*usual_ns);
  }

  [[nodiscard]] Agents hosts_of(NodeId rank, const Transfer& run) const {
    Agents hosts{placement_.agent_of(rank)};
    for (const Transfer::Peer& peer : run.peers) hosts.insert(placement_.agent_of(peer.rank));
    return hosts;
  }

  void add(const TransferSeries& series) {
    SlowRank rank{placement_.agent_of(series.rank)};
    std::size_t runs = 0;
    for (const Transfer& run : series.runs) {
      // A far lesser delay has another cause.
      if (!exceeds(run, run.transfer_ns) || 8 * run.transfer_ns < subject_.transfer_ns) continue;
      runs += run.transfer_ns >= kLeastSingleDelayNs && series.rank != evidence_.waiter ? 2 : 1;
      rank.hosts.merge(hosts_of(series.rank, run));
      if (series.rank != evidence_.waiter) continue;
      like_slow_runs_ += hosts_of(series.rank, run) == slow_.front().hosts ? 1 : 0;
      slow_from_ = std::min(slow_from_, run.to - run.transfer_ns);
      slow_until_ = std::max(slow_until_, run.to);
    }
    if (series.rank == evidence_.waiter) {
      own_slow_runs_ = runs;
      has_run_before_ = std::ranges::any_of(series.runs, [&](const Transfer& run) {
        return run.to < subject_.to &&
               std::ranges::includes(hosts_of(series.rank, run), slow_.front().hosts);
      });
    } else if (runs >= 2) {
      slow_.push_back(std::move(rank));
    }
  }

  // Less those whose messages meanwhile went quickly in each direction that is in question.
  [[nodiscard]] Agents without_quick_ones(const Agents& hosts) const {
    Agents quick_out;
    Agents quick_in;
    const auto note = [&](NodeId receiver, const Transfer& run) {
      if (run.to < slow_from_ || run.to > slow_until_ ||
          run.flight_load.bytes < subject_.load.bytes / 2) {
        return;
      }
      for (const Transfer::Peer& peer : run.peers) {
        if (!peer.flight_ns || *peer.flight_ns > subject_.transfer_ns / 4) continue;
        quick_out.insert(placement_.agent_of(peer.rank));
        quick_in.insert(receiver);
      }
    };
    for (const auto& [agent, answer] : evidence_.hosts) {
      for (const TransferSeries& series : answer.series) {
        for (const Transfer& run : series.runs) note(agent, run);
      }
    }
    Agents left;
    for (const Transfer::Peer& peer : subject_.peers) {
      const NodeId other = placement_.agent_of(peer.rank);
      const auto [from, to] = peer.inbound ? std::pair(other, own_) : std::pair(own_, other);
      if (hosts.contains(from) && !quick_out.contains(from)) left.insert(from);
      if (hosts.contains(to) && !quick_in.contains(to)) left.insert(to);
    }
    return left;
  }

  // Ranks share their host's interface.
  [[nodiscard]] bool shares_with_large_message() const {
    const std::uint64_t own_bytes = subject_.load.bytes + subject_.load.earlier_bytes;
    return std::ranges::any_of(evidence_.hosts, [&](const auto& host) {
      const auto bytes = static_cast<double>(host.second.largest_bytes);
      return slow_.front().hosts.contains(host.first) &&
             bytes > kMostScaled * static_cast<double>(own_bytes) &&
             bytes * kMostNsForAByte >= static_cast<double>(subject_.transfer_ns) / 4;
    });
  }

  // A clock that is off makes a host's messages seem slow one way, and quick the other.
  [[nodiscard]] bool is_slow_both_ways() const {
    return std::ranges::any_of(slow_, [&](const SlowRank& waiter) {
      return slow_.front().hosts.contains(waiter.agent) &&
             std::ranges::any_of(slow_, [&](const SlowRank& other) {
               return other.agent != waiter.agent && other.hosts.contains(waiter.agent);
             });
    });
  }

  const LinkEvidence& evidence_;
  const Transfer& subject_;
  const UsualFlight& usual_;
  const Placement& placement_;
  NodeId own_;
  std::vector<SlowRank> slow_;  // The waiter first.
  std::size_t own_slow_runs_ = 0;
  std::size_t like_slow_runs_ = 0;  // Those of them that were with the subject's hosts.
  RunTime slow_from_ = subject_.to - subject_.transfer_ns;
  RunTime slow_until_ = subject_.to;
  bool has_run_before_ = false;
};

}  // namespace

std::optional<Transfer> join_ends(const NearEnd& call, std::span<const std::optional<FarEnd>> ends,
                                  const Placement& placement) {
  const RunTime to = call.to();
  Transfer run{to, call.load, to - call.from(), to - call.from()};
  std::vector<BothEnds> far;
  for (std::size_t i = 0; i < ends.size(); ++i) {
    if (!ends[i]) return std::nullopt;
    const FarEnd& end = ends[i].value();
    const auto since = [&](RunTime posted) {
      return std::max<Nanos>(to - std::max(call.from(), posted) - end.away_ns - call.lost_ns, 0);
    };
    run.load.raise_to(end.load);
    run.transfer_ns = std::min(run.transfer_ns, since(end.posted));
    run.sure_ns = std::min(run.sure_ns, since(end.posted + end.error_ns));
    if (!placement.is_local(call.messages[i].peer)) far.push_back({call.messages[i], end});
  }
  if (far.empty()) return run;

  // One that had to wait for its other end comes first, and then the latest.
  std::ranges::stable_sort(far, std::greater(), [](const BothEnds& one) {
    return std::pair(one.needed_its_peer(), one.end.posted);
  });
  const std::uint64_t most_bytes = std::ranges::max(far, {}, &BothEnds::bytes).bytes();
  const auto is_large = [&](const BothEnds& one) { return one.bytes() >= most_bytes / 2; };
  if (const BothEnds& last = *std::ranges::find_if(far, is_large);
      call.from() - last.end.posted <= to - call.from()) {
    run.flight_ns = std::max<Nanos>(to - last.end.posted, 0);
    run.flight_load = last.near.inbound ? last.end.load : call.load;
    run.flight_load.posts = run.load.posts;
    run.flight_load.spread = sure_spread(call, last);
  }

  // A send that was eager, or was received long before, held up nothing, unless nothing else did.
  const auto had_arrived = [&](const BothEnds& one) {
    return one.near.eager || (!one.near.inbound &&
                              to - one.end.done > std::max(kLeastLinkDelayNs, run.transfer_ns / 2));
  };
  if (!std::ranges::all_of(far, had_arrived)) std::erase_if(far, had_arrived);
  for (const BothEnds& one : far) {
    run.peers.push_back({one.near.peer, one.near.inbound});
    // After a long wait, the post may be that of the peer's next message.
    if (one.near.inbound && is_large(one))
      run.peers.back().flight_ns = to - std::min(call.from(), one.end.posted) + one.end.error_ns;
  }
  return run;
}

std::optional<Nanos> UsualFlight::scaled_to(const Load& other) const {
  // The library packs inside the call, at a cost that no quicker layout tells.
  if (other.spread > load.spread + (load.spread > 0 ? 1 : 0) && other.bytes > kSmallBytes)
    return std::nullopt;
  const auto ratio = [](std::uint64_t theirs, std::uint64_t own, std::uint64_t least) {
    return static_cast<double>(theirs) / static_cast<double>(std::max(own, least));
  };
  const double scale = std::max(
      {1.0, ratio(other.bytes, load.bytes, kSmallBytes), ratio(other.posts, load.posts, 1),
       ratio(other.bytes + other.earlier_bytes, load.bytes + load.earlier_bytes, kSmallBytes)});
  if (scale > kMostScaled) return std::nullopt;
  return static_cast<Nanos>(scale * static_cast<double>(flight_ns));
}

Cause SlowLink::cause_at(const Link& call) const {
  const bool at_peer = at_fault == End::either ? inbound : at_fault == End::peer;
  return {.kind = CauseKind::message,
          .node = at_peer ? peer : call.node,
          .peer = at_peer ? call.node : peer,
          .op = call.op,
          .duration_ns = call.duration_ns,
          .typical_ns = usual_ns,
          .op_id = call.op_id,
          .scope = at_fault == End::either ? CauseScope::link : CauseScope::node};
}

LinkVerdict judge_link(const LinkEvidence& evidence, const Placement& placement) {
  std::optional<UsualFlight> usual = usual_flight(evidence, true);
  if (usual && LinkJudge(evidence, *usual, placement).common_hosts().empty())
    usual = usual_flight(evidence, false);
  if (!usual) return {};
  const LinkJudge judge(evidence, *usual, placement);
  using Speed = LinkVerdict::Speed;
  if (!judge.seems_slow()) return {usual, Speed::usual};
  if (!judge.is_confirmed()) return {usual};

  const Agents all = judge.suspects();
  Agents suspects = all;
  const bool may_be_own = suspects.erase(placement.agent_of(evidence.waiter)) > 0;
  if (suspects.size() > 1) return {usual, Speed::slow, all};
  const Transfer::Peer& peer =
      *std::ranges::find_if(evidence.subject.peers, [&](const Transfer::Peer& one) {
        return suspects.empty() || suspects.contains(placement.agent_of(one.rank));
      });
  using End = SlowLink::End;
  const End end = suspects.empty() ? End::waiter : may_be_own ? End::either : End::peer;
  return {
      usual, Speed::slow, all,
      SlowLink{peer.rank, peer.inbound, end, usual->scaled_to(evidence.subject.load).value_or(0)}};
}

}  // namespace lastin::agent
