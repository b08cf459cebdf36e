#include "synthetic_night.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace lastin::bench {
namespace {

constexpr std::uint32_t kNodesOnHost = 32;
constexpr std::uint64_t kSettled = 20;  // Generations until typical times are known.

}  // namespace

SyntheticNight::SyntheticNight(const NightShape& shape) : shape_(shape), random_(shape.seed) {
  const std::array<std::string_view, 4> plain = {"correct", "couple", "halo", "advect"};
  const std::array<std::string_view, 4> odd = {"<script>alert(1)</script>", "=1+1",
                                               "\x1b[31mred,\"\xff\"\n", "海洋の移流"};
  const auto& names = shape.odd_names ? odd : plain;
  ops_ = {
      {Label(names[0], "src/ocean/model.cpp:214"), 8 * kMilli + shape.slower_ns, DelayedBy::event},
      {Label(names[1], "src/coupler/flux.cpp:61"), 600 * kMicro, DelayedBy::message},
      {Label(names[2], "src/ocean/model.cpp:170"), kMilli, DelayedBy::message},
      {Label(names[3], "src/ocean/model.cpp:122"), 14 * kMilli, DelayedBy::barrier}};
}

RunInfo SyntheticNight::run_info(const std::string& name) const {
  RunInfo run{.name = name, .nodes = shape_.nodes};
  for (std::uint32_t first = 0; first < shape_.nodes; first += kNodesOnHost) {
    const std::uint32_t last = std::min(first + kNodesOnHost, shape_.nodes) - 1;
    run.hosts.push_back({fmt::format("cn{:03}", first / kNodesOnHost),
                         NodeSet::of_range(NodeId{first}, NodeId{last})});
  }
  return run;
}

BarrierInfo SyntheticNight::barrier_info() const {
  return {std::string(barrier_.name()), NodeSet::of_range(NodeId{0}, NodeId{shape_.nodes - 1})};
}

// The standard distributions differ between libraries, and golden outputs depend on these.
Nanos SyntheticNight::between(Nanos least, Nanos most) {
  return least + static_cast<Nanos>(random_() % static_cast<std::uint64_t>(most - least + 1));
}

bool SyntheticNight::chance(double share) {
  return static_cast<double>(between(0, 999'999)) < share * 1e6;
}

// Zipf's law, with the ranks scattered over the nodes.
NodeId SyntheticNight::delayed_node() {
  if (shape_.even) return any_node();
  const double power = static_cast<double>(between(0, 9999)) / 10'000;
  const auto rank = static_cast<std::uint64_t>(std::pow(shape_.nodes + 1, power));
  return static_cast<NodeId>(rank * 1237 % shape_.nodes);
}

Chain SyntheticNight::chain_back_to(NodeId origin, std::size_t links) {
  Chain chain{std::vector<Link>(links)};
  std::uint32_t node = raw(origin);
  for (std::size_t i = links; i-- > 0;) {
    // A long chain is a pipeline of the short ops.
    const std::size_t which = i == 0 ? 0 : i + 1 == links ? 3 : 1 + (i + 1) % 2;
    const Op& op = ops_[which];
    if (op.delayed_by == DelayedBy::message) {
      node = which == 1 ? raw(any_node()) : (node + 1) % shape_.nodes;
    }
    Link& link = chain.links[i];
    link = {
        .node = NodeId{node},
        .op = op.label,
        .op_id = OpId{4 * raw(generation_) + 4 - which},
        .duration_ns = op.typical_ns + between(-20 * kMicro, 80 * kMicro),
        .delayed_by = op.delayed_by,
        .wait_ns = op.delayed_by == DelayedBy::event ? between(300, 3000) : between(9000, 90'000)};
    if (raw(generation_) >= kSettled) link.typical_ns = op.typical_ns + drift_ns_;
  }
  if (raw(generation_) == 0) {
    chain.links.back().delayed_by = DelayedBy::start;
  } else {
    chain.links.back().crossed = Crossing{barrier_, Generation{raw(generation_) - 1}};
  }
  return chain;
}

void SyntheticNight::delay(Record& record, CauseKind kind, std::size_t link, Nanos excess_ns) {
  std::vector<Link>& links = record.chains.front().links;
  Link& late = links[link];
  Cause cause{kind, late.node, late.node, late.op};
  if (kind == CauseKind::op) {
    late.unusual = true;
    cause.duration_ns = late.duration_ns += excess_ns;
    cause.typical_ns = late.typical_ns.value_or(0);
  } else {
    if (kind == CauseKind::message) cause.node = links.at(link + 1).node;
    cause.typical_ns = between(20 * kMicro, 30 * kMicro);
    cause.duration_ns = cause.typical_ns + excess_ns;
    late.wait_ns += excess_ns;
    late.stalls.push_back({kind, cause.node, cause.peer, cause.duration_ns, cause.typical_ns});
  }
  cause.link = link;
  record.cause = cause;
}

// A node's neighbours wait for the same message, so a third of the steps are close.
void SyntheticNight::add_arrivals(Record& record) {
  const Link arrival = record.chains.front().links.front();
  record.ready_last = arrival.node;
  record.error_ns = between(2000, 7000);
  record.margin_ns = between(4 * kMicro, 90 * kMicro);
  NodeId waited_on = arrival.node;
  for (std::uint32_t rival = 1; rival <= 2 && rival < shape_.nodes && chance(0.35); ++rival) {
    const NodeId node{(raw(arrival.node) + rival) % shape_.nodes};
    const bool transit = rival == 1 && chance(0.1);
    if (!transit) record.ties.add(node);
    if (transit || (rival == 1 && chance(0.5))) waited_on = node;
    Chain other = record.chains.front();
    for (std::size_t i = 0; i < 2 && !other.links[i].unusual && other.links[i].stalls.empty();
         ++i) {
      other.links[i].duration_ns += between(-5000, 5000);
      other.links[i].wait_ns += between(0, 2000);
    }
    other.links[0].node = other.links[1].node = node;
    record.chains.push_back(std::move(other));
  }
  record.waited_on = WaitedOn{.node = waited_on,
                              .op = arrival.op,
                              .op_id = arrival.op_id,
                              .precondition = EventId{11 * raw(generation_) + 9},
                              .ready_ns = record.triggered_ns - between(40 * kMicro, 160 * kMicro),
                              .held_by = NodeId{raw(waited_on) / kNodesOnHost * kNodesOnHost},
                              .held_ns = between(3000, 40'000)};
}

Record SyntheticNight::next() {
  const std::uint64_t step = raw(generation_);
  if (step % 40 == 0) drift_ns_ = between(0, 4000);
  const bool long_chain = shape_.rough && (step == 100 || step == 101);
  const bool delayed = long_chain || (step >= kSettled && chance(shape_.delayed_share));
  const auto links = static_cast<std::size_t>(long_chain ? 2000 : between(3, 6));

  Record record{generation_};
  const NodeId origin = delayed ? delayed_node() : NodeId{(shape_.nodes - 1) / 2};
  record.chains.push_back(chain_back_to(origin, links));
  if (delayed) {
    const Nanos excess_ns = between(2 * kMilli, 15 * kMilli);
    if (!long_chain && chance(0.1)) {
      delay(record, chance(0.5) ? CauseKind::message : CauseKind::relay, links - 2, excess_ns);
    } else {
      delay(record, CauseKind::op,
            long_chain || chance(0.7) ? links - 1 : between(0, Nanos(links) - 2), excess_ns);
    }
  } else if (step >= kSettled) {
    delay(record, CauseKind::op, links - 1, kMilli / 2);
  }

  record.duration_ns = between(60 * kMicro, 200 * kMicro);
  for (const Link& link : record.chains.front().links) {
    record.duration_ns += link.duration_ns + link.wait_ns;
  }
  if (long_chain && step == 101) {
    Chain& chain = record.chains.front();
    for (std::size_t i = links - 3; i < links; ++i) chain.links[i].delayed_by = DelayedBy::folded;
    chain.links.back().crossed.reset();
    chain.fold = Fold{250'000, 200 * kSecond};
  }
  record.triggered_ns = now_ns_ += record.duration_ns;
  if (step % 8 == 0) usual_ns_ = 25'100 * kMicro + shape_.slower_ns + between(0, 60 * kMicro);
  if (step >= kSettled) record.usual_ns = usual_ns_;
  add_arrivals(record);
  ++generation_;
  return record;
}

}  // namespace lastin::bench
