#include "probe/tasks/barrier_endpoint.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace lastin {
namespace {

// A generation that has been open for this many ticks is worth a status report.
constexpr int kStuckTicks = 3;
// One that has been for this many may outlast the rings, so all nodes must know where it began.
constexpr int kSlowTicks = 2;

std::uint64_t fingerprint_of(const BarrierShape& shape) {
  ByteWriter out;
  shape.tree->members().encode(out);
  out.id(shape.first);
  if (shape.foreign) {
    // Such a tree does not follow from its members, and each node has its own count of arrivals.
    for (const NodeId node : shape.tree->members().nodes()) {
      out.id(shape.tree->parent(node).value_or(node));
    }
  } else {
    out.varint(shape.arrivals_per_node);
  }
  out.varint(shape.values);
  return hash_name(out.view());
}

std::optional<WaitJudge> make_judge(BarrierId id, Core& core) {
  if (core.profiler() == nullptr) return std::nullopt;
  return core.profiler()->typicals().judge_of(id);
}

}  // namespace

BarrierEndpoint::BarrierEndpoint(BarrierId id, Core& core, Post& post)
    : id_(id),
      core_(core),
      post_(post),
      judge_(make_judge(id, core)),
      relay_(id, core.config().kept_triggers, post, judge_ ? &*judge_ : nullptr) {}

void BarrierEndpoint::describe(std::string_view name, BarrierShape shape) {
  const std::uint64_t fingerprint = fingerprint_of(shape);
  if (shape_) {
    if (fingerprint == fingerprint_) return;
    throw std::invalid_argument(fmt::format("barrier \"{}\" exists with other options", name));
  }
  name_ = name;
  fingerprint_ = fingerprint;
  shape_ = std::move(shape);
  if (Profiler* const profiler = core_.profiler()) {
    profiler->names().define(raw(id_), Label(name));
    profiler->router().add(id_, *shape_->tree);
  }

  Mesh& mesh = core_.mesh();
  const Tree& tree = *shape_->tree;
  if (tree.members().contains(mesh.self())) {
    subscribed_ = true;
    combiner_.emplace(*shape_, core_.config().tie_ns, post_, judge_ ? &*judge_ : nullptr,
                      static_cast<Combiner::Listener&>(*this));
    missing_.emplace(
        id_, tree.parent(mesh.self()), [&tree](NodeId node) { return tree.subtree(node); }, mesh,
        shape_->foreign);
    // Triggers go first to other hosts: they have further to go, and take no core from this node.
    for (const bool near : {false, true}) {
      for (const NodeId child : combiner_->children()) {
        if (core_.config().layout->same_host(child, mesh.self()) == near)
          relay_.add_listener(child);
      }
    }
    if (const auto parent = tree.parent(mesh.self())) {
      mesh.watch(*parent);
      ByteWriter& out = mesh.compose(MessageType::join);
      out.fixed(id_);
      out.fixed(fingerprint_);
      mesh.send(*parent, out.view());
    } else {
      announce_root();
    }
    if (tree.root() == mesh.self() && judge_) {
      core_.attempt([&] {
        recorder_ = &core_.add_recorder(id_, {name_, tree.members(), tree.root(), shape_->first});
      });
    }
  }
  for (const EarlyMessage& message : std::exchange(early_, {})) {
    ByteReader in(message.bytes);
    const auto take = [&] { on_member_message(message.type, message.envelope, in); };
    lane_of(message.type) == Lane::profiler ? core_.guard(take) : take();
  }
}

// Trees with no member in common never meet, so node 0 keeps the roots' names. It is a `join`
// with the name after the fingerprint.
void BarrierEndpoint::announce_root() {
  Mesh& mesh = core_.mesh();
  const bool of_all = shape_->tree->members().size() == core_.config().layout->nodes();
  if (of_all && mesh.self() != NodeId{0}) return;
  ByteWriter& out = mesh.compose(MessageType::join);
  out.fixed(id_);
  out.fixed(fingerprint_);
  out.text(name_);
  mesh.send(NodeId{0}, out.view());
}

void BarrierEndpoint::check_arrival(Generation generation, std::size_t values) const {
  const auto refuse = [&](std::string_view why) {
    throw std::invalid_argument(fmt::format("cannot arrive at barrier \"{}\": {}", name_, why));
  };
  if (!combiner_) refuse("this node is not a member");
  if (generation < open()) refuse(fmt::format("generation {} is past", raw(generation)));
  if (values != shape_->values) {
    refuse(fmt::format("it takes {} values, not {}", shape_->values, values));
  }
}

bool BarrierEndpoint::count(Generation generation, const Values& values, const Origin& end,
                            EventId precondition, Nanos doubt_ns) {
  furthest_arrival_ = std::max(furthest_arrival_.value_or(generation), generation);
  review_duty();
  if (!judge_) return combiner_->arrive(generation, {values});
  const OpId op = end.release.from.op;
  const std::optional<Candidate> latest = combiner_->own_latest(generation);
  if (!combiner_->arrive(generation, {values, op, precondition, end.at, end.at - *core_.started(),
                                      end.summary, doubt_ns})) {
    return false;
  }
  // Only a node's latest arrival can head a chain.
  if (!latest || end.at >= latest->ready.estimate) {
    core_.profiler()->tracer().arrived(op,
                                       latest ? std::optional(latest->arrival.op) : std::nullopt);
  }
  return true;
}

Generation BarrierEndpoint::open() const {
  const std::optional<Generation> latest = relay_.latest();
  return latest ? *latest + 1 : shape_->first;
}

// A subscription climbs the world tree to the first member, so no node gets many listeners.
void BarrierEndpoint::subscribe(const NodeSet& members) {
  Mesh& mesh = core_.mesh();
  if (std::exchange(subscribed_, true) || members.empty() || members.contains(mesh.self())) return;
  const NodeId root{members.ranges().front().first};
  const NodeId upstream = core_.config().layout->world().parent(mesh.self()).value_or(root);
  mesh.watch(upstream);
  ByteWriter& out = mesh.compose(MessageType::subscribe);
  out.fixed(id_);
  members.encode(out);
  mesh.send(upstream, out.view());
  review_duty();
}

BarrierOutcome BarrierEndpoint::outcome(Generation generation) const {
  if (auto kept = relay_.outcome(generation)) return *kept;
  throw std::out_of_range(fmt::format("generation {} of \"{}\" {}", raw(generation), name_,
                                      generation >= open()
                                          ? "has not triggered here: wait for its trigger first"
                                          : "is no longer kept here: ask `lastin why` instead"));
}

void BarrierEndpoint::on_message(MessageType type, const Envelope& envelope, ByteReader& in) {
  if (type == MessageType::trigger) {
    deliver(relay_.decode(envelope, in));
  } else if (type == MessageType::subscribe) {
    relay_.add_listener(envelope.from);
    subscribe(NodeSet::decode(in));
  } else if (shape_) {
    on_member_message(type, envelope, in);
  } else {
    early_.push_back({type, envelope, std::string(in.rest())});
  }
}

void BarrierEndpoint::on_member_message(MessageType type, const Envelope& envelope,
                                        ByteReader& in) {
  if (!combiner_ && lane_of(type) == Lane::profiler) throw Malformed("it reports to no member");
  if (!combiner_ || (type == MessageType::join && in.fixed<std::uint64_t>() != fingerprint_)) {
    core_.fail(envelope.from, fmt::format("made barrier \"{}\" with other options than node {}",
                                          name_, raw(core_.config().self)));
  } else if (core_.failure() && type == MessageType::arrive) {
    // The open generations have failed, and must not trigger for some nodes after all.
  } else if (type == MessageType::arrive) {
    combiner_->on_arrive(envelope, in);
  } else if (type == MessageType::tie_overflow) {
    combiner_->on_tie_overflow(envelope.from, in);
  } else if (type == MessageType::waiting) {
    missing_->on_report(envelope.from, in);
    report_missing();
  }
}

void BarrierEndpoint::on_complete(Generation generation, const Values& values,
                                  Attribution* attribution, LocalTime now) {
  outcome_.clear();
  BarrierOutcome::encode(values, attribution, outcome_);
  Trigger trigger{generation, outcome_.view(), now};
  if (attribution != nullptr) {
    const Stalls& way_up = attribution->waited_on.stalls;
    const Candidate& last = attribution->standings.listed.front();
    core_.attempt([&] {
      Tracer& tracer = core_.profiler()->tracer();
      tracer.add_outliers(way_up, last.arrival.op, attribution->summary);
      // Another runtime's events have no room to say so.
      if (post_.self() == NodeId{0} && !shape_->foreign) tracer.parked().park(attribution->summary);
    });
    trigger.descent = descent_of(generation, *attribution, now);
    if (recorder_ != nullptr) {
      recorder_->expect(combiner_->open_count());
      core_.attempt([&] { recorder_->add(*attribution, now - *core_.started(), now); });
    }
    if (std::exchange(reported_waiting_, false)) {
      core_.host().sink().waiting_for(id_, generation + 1, {});
    }
  }
  deliver(trigger);
}

// Generations trigger in order, so one that was complete before an earlier one was released by
// that.
Descent BarrierEndpoint::descent_of(Generation generation, const Attribution& attribution,
                                    LocalTime now) {
  const Candidate& last = attribution.standings.listed.front();
  const Stalls& way_up = attribution.waited_on.stalls;
  if (attribution.completed >= completion_.at) {
    completion_ = {attribution.completed,
                   last.ready.estimate,
                   {0, way_up, {}, attribution.summary, {{generation, last.arrival}}}};
    return {now - last.ready.estimate, way_up, {}, attribution.summary};
  }
  Descent descent = completion_.descent;
  descent.elapsed_ns = now - completion_.ready;
  for (const Stall& stall : way_up.all()) {
    if (stall.kind == CauseKind::relay && stall.node == post_.self()) descent.down.add(stall);
  }
  return descent;
}

void BarrierEndpoint::on_tie_overflow(Generation generation, const NodeSet& nodes) {
  core_.guard([&] { recorder_->add_tie_overflow(generation, nodes); });
}

void BarrierEndpoint::deliver(const Trigger& trigger) {
  relay_.pass_on(trigger, busy_since(trigger.at).usual_ns);
  core_.guard([&] { core_.profiler()->start_table().set(id_, trigger.descent.summary.end.at_ns); });
  if (judge_ && combiner_ && shape_->arrivals_per_node > 0) {
    core_.profiler()->tracer().ring().count_open(-1);
  }
  start_announced_ = false;
  if (recorder_ != nullptr && (quiet_ticks_ >= kSlowTicks || trigger.generation == shape_->first))
    announce_start();
  quiet_ticks_ = 0;
  if (combiner_ && shape_->tree->root() != core_.config().self) {
    combiner_->on_trigger(trigger.generation, trigger.outcome);
  }
  review_duty();
  on_trigger(trigger);
}

// Until a member has arrived, nothing that it could be sent lets the barrier move.
void BarrierEndpoint::review_duty() {
  const bool on_duty = !combiner_ || furthest_arrival_ >= open();
  if (std::exchange(on_duty_, on_duty) != on_duty) core_.change_duties(on_duty ? 1 : -1);
}

void BarrierEndpoint::announce_start() {
  const bool has_outsiders = shape_->tree->members().size() < core_.config().layout->nodes();
  if (recorder_ == nullptr || !has_outsiders || std::exchange(start_announced_, true)) return;
  core_.guard([&] { core_.profiler()->start_table().announce(id_); });
}

void BarrierEndpoint::on_tick() {
  if (!missing_ || !judge_) return;
  quiet_ticks_ = std::min(quiet_ticks_ + 1, kStuckTicks);
  if (quiet_ticks_ >= kSlowTicks) announce_start();
  report_missing();
}

void BarrierEndpoint::report_missing() {
  if (quiet_ticks_ < kStuckTicks) return;
  const Generation generation = shape_->foreign ? combiner_->first_unpassed() : open();
  std::vector<NodeId> awaited = combiner_->missing(generation);
  NodeSet own;
  if (std::erase(awaited, core_.config().self) > 0) own.add(core_.config().self);
  if (const auto missing = missing_->review(generation, own, awaited, core_.silent_peers())) {
    reported_waiting_ = true;
    core_.host().sink().waiting_for(id_, generation, *missing);
  }
}

}  // namespace lastin
