#include "arrival/relay.h"

#include <algorithm>

namespace lastin {

namespace {

constexpr Nanos kLongAgoNs = Nanos{1} << 56;

}  // namespace

Relay::Relay(BarrierId id, std::size_t kept, Post& post, Judge* judge)
    : id_(id), kept_(kept), post_(post), judge_(judge) {}

std::string_view Relay::compose(Generation generation, std::string_view outcome,
                                const Descent& descent, LocalTime now) {
  ByteWriter& out = post_.compose(MessageType::trigger);
  out.fixed(id_);
  out.id(generation);
  out.text(outcome);
  if (judge_ != nullptr) {
    encode(now, out);
    out.zigzag(descent.elapsed_ns);
    descent.up.encode(out);
    descent.down.encode(out);
    if (!post_.streams()) downstream_.restart();
    downstream_.encode(descent.summary, out);
    if (descent.late_ns > 0 || descent.held_by) out.zigzag(descent.late_ns);
    if (descent.held_by) {
      out.id(descent.held_by->generation);
      out.id(descent.held_by->ready_last.node);
      out.id(descent.held_by->ready_last.op);
    }
  }
  return out.view();
}

Trigger Relay::decode(const Envelope& envelope, ByteReader& in) {
  Trigger trigger{in.id<Generation>(), in.text(), envelope.received};
  if (latest_ && trigger.generation != *latest_ + 1) throw Malformed("a trigger is out of order");
  if (judge_ != nullptr) {
    const Nanos transit_ns = envelope.bracket->transit_ns(decode_peer_time(in), envelope.received);
    trigger.descent = {in.span_ns() + transit_ns, Stalls::decode(in), Stalls::decode(in),
                       upstream_.decode(in, likely_summary_)};
    if (!in.done()) trigger.descent.late_ns = std::max<Nanos>(in.span_ns(), 0);
    if (!in.done()) trigger.descent.held_by = {{in.id<Generation>(), {in.node(), in.id<OpId>()}}};
    judge_->carried(envelope, transit_ns, trigger.descent.down);
  }
  return trigger;
}

void Relay::pass_on(const Trigger& trigger, Nanos busy_ns) {
  if (!listeners_.empty()) {
    Descent descent = trigger.descent;
    LocalTime now;
    if (judge_ != nullptr) {
      now = post_.now();
      descent.elapsed_ns += now - trigger.at;
      judge_->held(now - trigger.at - std::min(busy_ns, now - trigger.at), descent.down);
    }
    const std::string_view message = compose(trigger.generation, trigger.outcome, descent, now);
    for (const NodeId listener : listeners_) post_.send_stamped(listener, message, now);
  }

  if (!latest_) oldest_ = trigger.generation;
  latest_ = trigger.generation;
  latest_descent_ = trigger.descent;
  latest_at_ = trigger.at;
  likely_summary_ = trigger.descent.summary;
  page_.text(trigger.outcome);
  if ((trigger.generation - oldest_) % kPerPage == kPerPage - 1) {
    full_pages_.push_back(page_.str());
    page_.clear();
    if ((full_pages_.size() - 1) * kPerPage >= kept_) {
      full_pages_.pop_front();
      oldest_ = oldest_ + kPerPage;
    }
  }
}

void Relay::add_listener(NodeId node) {
  if (std::ranges::count(listeners_, node) > 0) return;
  listeners_.push_back(node);
  const LocalTime now = post_.now();
  Descent latest = latest_descent_;
  latest.late_ns = std::min(latest.late_ns + (now - latest_at_), kLongAgoNs);
  // Older triggers have lost their own descents, so no chain may take them for what released an op.
  const Descent older{.summary = latest.summary, .late_ns = kLongAgoNs};
  Generation generation = oldest_;
  const auto resend = [&](std::string_view page) {
    for (ByteReader in(page); !in.done(); ++generation) {
      post_.send(node, compose(generation, in.text(), generation == latest_ ? latest : older, now));
    }
  };
  downstream_.restart();
  for (const std::string& page : full_pages_) resend(page);
  resend(page_.view());
  // The other listeners have not had those.
  downstream_.restart();
}

std::optional<BarrierOutcome> Relay::outcome(Generation generation) const {
  if (!has_triggered(generation) || generation < oldest_) return std::nullopt;
  const std::uint64_t index = generation - oldest_;
  const std::size_t page = index / kPerPage;
  ByteReader in(page < full_pages_.size() ? full_pages_[page] : page_.view());
  for (std::size_t skip = index % kPerPage; skip > 0; --skip) in.text();
  return BarrierOutcome::decode(in.text());
}

}  // namespace lastin
