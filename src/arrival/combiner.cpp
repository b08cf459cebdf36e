#include "arrival/combiner.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

// Another runtime may take this long from an op's end to its arrival, as to read its children's.
constexpr Nanos kPromptArrivalNs = 250 * kMicro;

}  // namespace

Combiner::Combiner(BarrierShape shape, Nanos tie_ns, Post& post, Judge* judge, Listener& listener)
    : shape_(std::move(shape)),
      tie_ns_(tie_ns),
      post_(post),
      judge_(judge),
      listener_(listener),
      parent_(shape_.tree->parent(post.self())),
      open_(shape_.first) {
  const std::vector<NodeId> children = shape_.tree->children(post.self());
  children_.assign(children.begin(), children.end());
  from_children_.resize(children.size());
}

Combiner::Slot& Combiner::slot(Generation generation) {
  if (const auto found = slots_.find(generation); found != slots_.end()) return found->second;
  if (spare_) {
    spare_.key() = generation;
    slots_.insert(std::move(spare_));
  }
  Slot& fresh = slots_[generation];
  fresh.own_left = shape_.arrivals_per_node;
  fresh.children_left = children_.size();
  fresh.arrived.assign(children_.size(), false);
  if (shape_.values > 0) fresh.values.assign(children_.size() + 1, {});
  fresh.counted = fresh.completed = {std::numeric_limits<Nanos>::min()};
  fresh.own.reset();
  fresh.passed = false;
  return fresh;
}

void Combiner::fold(Values& total, const Values& more) const {
  if (total.count == 0) {
    total = more;
    return;
  }
  for (std::size_t i = 0; i < total.count; ++i) {
    total.numbers[i] = shape_.reduce(total.numbers[i], more.numbers[i]);
  }
}

bool Combiner::arrive(Generation generation, const OwnArrival& arrival) {
  Slot* open = generation < open_ ? nullptr : &slot(generation);
  if (open == nullptr || open->own_left == 0) return false;
  --open->own_left;
  if (shape_.values > 0) fold(open->values.back(), arrival.values);
  if (judge_ != nullptr) {
    const OpRef self{post_.self(), arrival.op};
    if (!open->own || arrival.ready >= open->own->ready.estimate) {
      open->own = {self, {arrival.ready, {arrival.ready - arrival.doubt_ns, arrival.ready}}};
      open->own_summary = arrival.summary;
    }
    const LocalTime made =
        shape_.foreign ? std::max(arrival.ready, post_.now() - kPromptArrivalNs) : arrival.ready;
    // However late the call, it does not displace this node's own arrival that was ready later.
    const bool outdone = arrival.ready < open->own->ready.estimate &&
                         open->attribution.waited_on.arrival.node == self.node;
    if (made >= open->counted && !outdone) {
      Completer own{self, arrival.precondition, arrival.since_start_ns, self.node};
      // The node's hold counts from the latest part, so what delayed that part still stands.
      if (arrival.ready < open->completed) own.stalls = open->attribution.waited_on.stalls;
      open->attribution.waited_on = std::move(own);
    }
    open->counted = std::max(open->counted, made);
    open->completed = std::max(open->completed, arrival.ready);
    if (open->own_left == 0) {
      open->latest_arrival.add(*open->own);
      if (open->latest_arrival.leader().arrival.node == self.node) {
        open->attribution.summary = std::move(open->own_summary);
      }
    }
  }
  counted(generation, *open);
  return true;
}

void Combiner::on_arrive(const Envelope& envelope, ByteReader& in) {
  const auto generation = in.id<Generation>();
  const Values values = Values::decode(in);
  const auto child =
      static_cast<std::size_t>(std::ranges::find(children_, envelope.from) - children_.begin());
  if (!awaits(generation, envelope.from) || values.count != shape_.values) {
    throw Malformed("an arrival does not fit its barrier");
  }
  Slot& open = slot(generation);
  if (judge_ != nullptr) {
    const PeerTime sent = decode_peer_time(in);
    Completer completer = Completer::decode(in);
    incoming_.decode(sent, *envelope.bracket, in);
    judge_->carried(envelope, envelope.bracket->transit_ns(sent, envelope.received),
                    completer.stalls);
    if (envelope.received >= open.counted) {
      open.counted = envelope.received;
      open.attribution.waited_on = std::move(completer);
    } else if (envelope.received >= open.completed) {
      open.attribution.waited_on.stalls = completer.stalls;
    }
    open.completed = std::max(open.completed, envelope.received);
    open.latest_arrival.add(envelope.from, incoming_);
    PathSummary summary = from_children_[child].decode(in, likely_summary_);
    if (std::ranges::count(incoming_.listed, open.latest_arrival.leader().arrival,
                           &Candidate::arrival) > 0) {
      open.attribution.summary = std::move(summary);
    }
  }
  open.arrived[child] = true;
  --open.children_left;
  if (shape_.values > 0) open.values[child] = values;
  counted(generation, open);
}

void Combiner::counted(Generation generation, Slot& slot) {
  if (!slot.complete() || shape_.foreign) return;
  if (parent_) {
    pass_on(generation, slot);
    return;
  }
  while (!slots_.empty() && slots_.begin()->first == open_ && slots_.begin()->second.complete()) {
    const Generation next = open_;
    pass_on(next, slots_.begin()->second);
    retire(next);
  }
}

bool Combiner::pass_on(Generation generation) {
  const auto found = slots_.find(generation);
  if (found == slots_.end() || !found->second.complete() || found->second.passed ||
      (!parent_ && generation != open_)) {
    return false;
  }
  pass_on(generation, found->second);
  if (!parent_) retire(generation);
  return true;
}

void Combiner::pass_on(Generation generation, Slot& slot) {
  slot.passed = true;
  Values total;
  for (const Values& part : slot.values) fold(total, part);

  Attribution* attribution = judge_ != nullptr ? &slot.attribution : nullptr;
  LocalTime now;
  if (attribution != nullptr) {
    slot.latest_arrival.finish(tie_ns_, attribution->standings, slot.tie_overflow);
    attribution->completed = slot.completed;
    now = post_.now();
    // A root that waits for an earlier generation is not sitting on this one.
    const Nanos held_ns = now - std::max(slot.completed, triggered_);
    Completer& completer = attribution->waited_on;
    const BusyTime busy = listener_.busy_since(now - held_ns);
    const Nanos stalled_ns = held_ns - std::min(busy.usual_ns, held_ns);
    if (busy.late_op != OpId{} && 2 * busy.excess_ns >= stalled_ns) {
      completer.arrival = {post_.self(), busy.late_op};
      completer.precondition = {};
      completer.ready_ns = completer.busy_until_ns = busy.late_end_ns;
    }
    judge_->held(stalled_ns, completer.stalls);
    if (held_ns > completer.held_ns) {
      completer.held_by = post_.self();
      completer.held_ns = held_ns;
    }
  }

  if (parent_) {
    ByteWriter& out = post_.compose(MessageType::arrive);
    out.fixed(shape_.id);
    out.id(generation);
    total.encode(out);
    if (attribution != nullptr) {
      encode(now, out);
      attribution->waited_on.encode(out);
      attribution->standings.encode(now, out);
      if (!post_.streams()) to_parent_.restart();
      to_parent_.encode(attribution->summary, out);
    }
    post_.send_stamped(*parent_, out.view(), now);
  } else {
    triggered_ = now;
    listener_.on_complete(generation, total, attribution, now);
  }
  // Another runtime's tree need not bring the outcome back down.
  if (attribution != nullptr &&
      (shape_.foreign || (!parent_ && attribution->standings.tie_overflow))) {
    pass_tie_overflow(generation,
                      tie_overflows_.expect(generation, std::exchange(slot.tie_overflow, {})));
  }
}

void Combiner::on_trigger(Generation generation, std::string_view outcome) {
  if (const auto found = slots_.find(generation); found != slots_.end()) {
    TieOverflowParts tie_overflow = std::exchange(found->second.tie_overflow, {});
    if (!tie_overflow.empty() && BarrierOutcome::decode(outcome).more_ties) {
      pass_tie_overflow(generation, tie_overflows_.expect(generation, std::move(tie_overflow)));
    }
  }
  retire(generation);
}

void Combiner::on_tie_overflow(NodeId child, ByteReader& in) {
  const auto generation = in.id<Generation>();
  pass_tie_overflow(generation, tie_overflows_.add(generation, child, NodeSet::decode(in)));
}

void Combiner::pass_tie_overflow(Generation generation,
                                 const std::optional<NodeSet>& tie_overflow) {
  if (!tie_overflow) return;
  if (!parent_) {
    listener_.on_tie_overflow(generation, *tie_overflow);
    return;
  }
  ByteWriter& out = post_.compose(MessageType::tie_overflow);
  out.fixed(shape_.id);
  out.id(generation);
  tie_overflow->encode(out);
  post_.send(*parent_, out.view());
}

void Combiner::retire(Generation generation) {
  open_ = generation + 1;
  // Only a slot that was passed on has had its search for the latest finished, and so is clean
  // enough to use again.
  if (auto old = slots_.extract(generation); old && old.mapped().passed) {
    spare_ = std::move(old);
  }
}

std::optional<Candidate> Combiner::own_latest(Generation generation) const {
  const auto found = slots_.find(generation);
  return found == slots_.end() ? std::nullopt : found->second.own;
}

bool Combiner::awaits(Generation generation, NodeId child) const {
  const auto place = std::ranges::find(children_, child);
  const auto found = slots_.find(generation);
  return place != children_.end() && generation >= open_ &&
         (found == slots_.end() ||
          !found->second.arrived[static_cast<std::size_t>(place - children_.begin())]);
}

Generation Combiner::first_unpassed() const {
  Generation first = open_;
  for (auto one = slots_.begin(); one != slots_.end() && one->first == first && one->second.passed;
       ++one) {
    ++first;
  }
  return first;
}

std::vector<NodeId> Combiner::missing(Generation generation) const {
  const auto found = slots_.find(generation);
  const Slot* open = found == slots_.end() ? nullptr : &found->second;
  std::vector<NodeId> nodes;
  if (open == nullptr || open->own_left > 0) nodes.push_back(post_.self());
  for (std::size_t i = 0; i < children_.size(); ++i) {
    if (open == nullptr || !open->arrived[i]) nodes.push_back(children_[i]);
  }
  return nodes;
}

}  // namespace lastin
