#include "probe/capi/foreign_barrier.h"

#include <fmt/format.h>

#include <stdexcept>

#include "inband/busy_time.h"

namespace lastin {

void ForeignBarrier::refuse(std::string_view why) const {
  throw std::invalid_argument(fmt::format("barrier \"{}\": {}", name(), why));
}

void ForeignBarrier::define(std::string_view name, const std::uint32_t* parents,
                            std::uint32_t arrivals, Generation first) {
  std::map<NodeId, NodeId> members;
  for (std::uint32_t node = 0; node < core().config().layout->nodes(); ++node) {
    if (parents[node] != LASTIN_NO_NODE) members.emplace(NodeId{node}, NodeId{parents[node]});
  }
  auto tree = std::make_unique<Tree>(members);
  const NodeId self = piggyback_.self();
  if (members.contains(self) && arrivals == 0 && tree->children(self).empty()) {
    throw std::invalid_argument("a member without children needs an arrival or more");
  }
  if (tree_ && arrivals != shape().arrivals_per_node) refuse("it exists with other arrivals");
  describe(name, {.id = id(),
                  .tree = tree.get(),
                  .first = first,
                  .arrivals_per_node = arrivals,
                  .foreign = true});
  if (tree_) return;
  tree_ = std::move(tree);
  // Even a leaf gets a record to pass on, since the runtime may have others to tell.
  relay().add_listener(self);
}

void ForeignBarrier::arrive(Generation generation, const Origin& after, EventId precondition) {
  check_arrival(generation, 0);
  if (generation - open() >= kMaxOpen) {
    refuse(fmt::format("generation {} is too far past {}, whose trigger was not reported here",
                       raw(generation), raw(open())));
  }
  if (!count(generation, {}, core().profiler()->tracer().as_op(after, piggyback_), precondition,
             kReturnNs)) {
    refuse(fmt::format("generation {} has all {} arrivals of this node already", raw(generation),
                       shape().arrivals_per_node));
  }
}

void ForeignBarrier::take(std::string_view record, MessageType type,
                          std::optional<LocalTime> received) {
  auto [envelope, body] = piggyback_.open(record, type, received);
  if (body.fixed<BarrierId>() != id()) refuse("the record is another barrier's");
  const auto generation = ByteReader(body).id<Generation>();
  const NodeId from = envelope.from;
  if (type == MessageType::trigger) {
    // A node that only listens may begin at any generation.
    if (generation != open() && (combiner() != nullptr || relay().latest())) {
      refuse(fmt::format("the trigger of generation {} is next, not that of {}", raw(open()),
                         raw(generation)));
    }
  } else if (combiner() == nullptr || generation - open() >= kMaxOpen ||
             !combiner()->awaits(generation, from)) {
    refuse(fmt::format("generation {} does not await node {} here", raw(generation), raw(from)));
  }
  reads_late_ = !received;
  on_message(type, envelope, body);
}

BusyTime ForeignBarrier::busy_since(LocalTime time) {
  return reads_late_ ? lastin::busy_since(core().profiler()->tracer(), time) : BusyTime{};
}

void ForeignBarrier::combine(std::string_view record, std::optional<LocalTime> received) {
  take(record, MessageType::arrive, received);
}

void ForeignBarrier::pass_on(Generation generation) {
  if (combiner()->pass_on(generation)) return;
  NodeSet missing;
  for (const NodeId node : combiner()->missing(generation)) missing.add(node);
  refuse(generation < open() || missing.empty()
             ? fmt::format("generation {} has been passed on already", raw(generation))
             : fmt::format("generation {} still lacks the arrivals of node {}", raw(generation),
                           missing.to_string()));
}

void ForeignBarrier::pass_up(Generation generation) {
  if (combiner() == nullptr || at_root()) refuse("this node has no parent to pass a record to");
  pass_on(generation);
}

const Origin& ForeignBarrier::trigger(Generation generation) {
  if (!at_root()) refuse(fmt::format("only its root, node {}, triggers", raw(tree_->root())));
  if (generation > open()) refuse(fmt::format("generation {} must trigger first", raw(open())));
  pass_on(generation);
  return triggered_;
}

const Origin& ForeignBarrier::pass_down(std::string_view record,
                                        std::optional<LocalTime> received) {
  if (at_root()) refuse("its root takes no trigger from another node");
  take(record, MessageType::trigger, received);
  return triggered_;
}

void ForeignBarrier::on_trigger(const Trigger& trigger) {
  triggered_ = core().profiler()->tracer().origin_of(id(), trigger);
}

}  // namespace lastin
