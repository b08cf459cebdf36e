#include "arrival/relay.h"

#include <algorithm>

namespace lastin {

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
    judge_->carried(envelope, transit_ns, trigger.descent.down);
  }
  return trigger;
}

void Relay::pass_on(const Trigger& trigger) {
  if (!listeners_.empty()) {
    Descent descent = trigger.descent;
    LocalTime now;
    if (judge_ != nullptr) {
      now = post_.now();
      descent.elapsed_ns += now - trigger.at;
      judge_->held(now - trigger.at, descent.down);
    }
    const std::string_view message = compose(trigger.generation, trigger.outcome, descent, now);
    for (const NodeId listener : listeners_) post_.send(listener, message);
  }

  if (!latest_) oldest_ = trigger.generation;
  latest_ = trigger.generation;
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
  // Old triggers have lost their own descents. The latest summary keeps the path's place in time.
  const Descent descent{.summary = likely_summary_};
  const LocalTime now = post_.now();
  Generation generation = oldest_;
  const auto resend = [&](std::string_view page) {
    for (ByteReader in(page); !in.done(); ++generation) {
      post_.send(node, compose(generation, in.text(), descent, now));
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
