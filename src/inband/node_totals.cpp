#include "inband/node_totals.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

// For the rest of the subtree. What comes later goes on by itself, and takes more bytes.
constexpr Nanos kTotalsWaitNs = kSecond;
constexpr Nanos kLastTotalsWaitNs = 50 * kMilli;
constexpr std::size_t kMostJoinedWindows = 16;

}  // namespace

void NodeTotals::start(LocalTime at, RecordSink* sink) {
  start_ = at;
  sink_ = sink;
  subtree_nodes_ = world_.subtree(post_.self()).size();
  end_ns_ = totals_window_end_ns(0, 0);
  set_timer();
}

LocalTime NodeTotals::due(const Joined& joined) const {
  return joined.since + (finished_ ? kLastTotalsWaitNs : kTotalsWaitNs);
}

void NodeTotals::set_timer() {
  timer_ = start_ && !finished_ ? *start_ + end_ns_ : LocalTime::never();
  for (const auto& [key, joined] : joined_) timer_ = std::min(timer_, due(joined));
}

void NodeTotals::on_timer(LocalTime now) {
  if (now < timer_) return;
  if (start_ && !finished_ && now - *start_ >= end_ns_) {
    end_window((now - *start_) / kSecond * kSecond, false);
  }
  for (auto joined = joined_.begin(); joined != joined_.end();) {
    if (const auto one = joined++; due(one->second) <= now) pass_on(one);
  }
  set_timer();
}

void NodeTotals::finish() {
  if (!start_ || std::exchange(finished_, true)) return;
  end_window(std::max(tracer_.last_end().value_or(*start_) - *start_, from_ns_), true);
}

void NodeTotals::end_window(Nanos to_ns, bool last) {
  TotalsWindow window{std::exchange(from_ns_, to_ns), to_ns};
  tracer_.take_totals(window);
  end_ns_ = totals_window_end_ns(to_ns, world_.members().size() * window.rows.size());
  join(window, last);
}

void NodeTotals::on_message(ByteReader& in) {
  const bool last = in.u8() != 0;
  const TotalsWindow window = decode_totals(in.rest());
  if (window.path) throw Malformed("a path came among nodes' totals");
  if (start_) join(window, last);
}

void NodeTotals::join(const TotalsWindow& window, bool last) {
  const auto [entry, fresh] =
      joined_.try_emplace({window.from_ns, last ? std::nullopt : std::optional(window.to_ns)});
  Joined& joined = entry->second;
  if (fresh) joined = {.window = {window.from_ns}, .since = post_.now()};
  joined.window.to_ns = std::max(joined.window.to_ns, window.to_ns);
  NodeSet nodes;
  for (OpTotals row : window.rows) {
    const auto [place, is_new] =
        joined.places.try_emplace(window.ops[row.op].hash(), joined.window.ops.size());
    if (is_new) {
      joined.window.ops.push_back(window.ops[row.op]);
      joined.window.spreads_ns.emplace_back();
    }
    std::optional<Nanos>& spread_ns = joined.window.spreads_ns[place->second];
    spread_ns = std::max(spread_ns, window.spreads_ns[row.op]);
    row.op = place->second;
    joined.window.rows.push_back(row);
    nodes.add(row.node);
  }
  joined.nodes += nodes.size();
  if (joined.nodes >= subtree_nodes_ || joined_.size() > kMostJoinedWindows) pass_on(entry);
  set_timer();
}

void NodeTotals::pass_on(std::map<Key, Joined>::iterator joined) {
  const bool last = !joined->first.second;
  TotalsWindow window = std::move(joined_.extract(joined).mapped().window);
  if (sink_ != nullptr) return sink_->add_totals(window);
  const NodeId parent = world_.parent(post_.self()).value();
  for (const std::string& piece : encode_totals(std::move(window))) {
    ByteWriter& out = post_.compose(MessageType::totals);
    out.u8(last ? 1 : 0);
    out.bytes(piece);
    post_.send(parent, out.view());
  }
}

}  // namespace lastin
