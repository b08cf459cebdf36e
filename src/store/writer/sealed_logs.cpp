#include "store/writer/sealed_logs.h"

#include <system_error>

#include "store/log/codec.h"

namespace lastin {

auto fields(codec::Is<LogTail> auto& v) {
  return std::tie(v.log, v.oldest, v.entries, v.end.generation, v.end.triggered_ns, v.closed,
                  v.placed);
}
auto fields(codec::Is<TotalsEnd> auto& v) { return std::tie(v.nodes, v.time_ns); }

using SealedChange = std::variant<LogTail, TotalsEnd>;

namespace {

// As a SealedChange, without the copy.
template <class Change>
std::string encode_change(const Change& change) {
  ByteWriter out;
  out.varint(SealedChange(Change{}).index());
  codec::put(out, change);
  return out.str();
}

}  // namespace

SealedLogs::SealedLogs(RedoLog& redo) : redo_(&redo) {
  const std::string bytes = redo.contents();
  for (ByteReader in(bytes); !in.done();) {
    SealedChange change;
    codec::get(in, change);
    std::visit([this](auto& one) { apply(std::move(one)); }, change);
  }
}

// A change is a tail that lists only its new entries.
void SealedLogs::apply(LogTail change) {
  LogTail& tail = tails_[change.log.id.barrier];
  const auto needed = std::ranges::upper_bound(tail.entries, change.oldest, {}, &Entry::end);
  tail.entries.erase(tail.entries.begin(), needed);
  tail.entries.insert(tail.entries.end(), std::move_iterator(change.entries.begin()),
                      std::move_iterator(change.entries.end()));
  change.entries = std::move(tail.entries);
  tail = std::move(change);
}

void SealedLogs::apply(const TotalsEnd& change) {
  for (const NodeId node : change.nodes.nodes()) totals_ends_ns_[node] = change.time_ns;
}

bool SealedLogs::take_once(const TotalsWindow& window) {
  if (window.rows.empty()) return true;
  const auto known = totals_ends_ns_.find(window.rows.front().node);
  if (known != totals_ends_ns_.end() && window.from_ns < known->second) return false;
  TotalsEnd change{.time_ns = window.to_ns};
  for (const OpTotals& row : window.rows) {
    if (!change.nodes.contains(row.node)) change.nodes.add(row.node);
  }
  changes_.bytes(encode_change(change));
  apply(change);
  return true;
}

void SealedLogs::note(const Outbox& outbox, bool placed) {
  const auto known = tails_.find(outbox.log().id.barrier);
  const bool is_new = known == tails_.end();
  if (!is_new && known->second.end.generation == outbox.sealed() && known->second.placed == placed)
    return;
  LogTail change = outbox.tail(is_new ? Generation{} : known->second.end.generation);
  change.placed = placed;
  changes_.bytes(encode_change(change));
  apply(std::move(change));
}

std::string SealedLogs::encode_all() const {
  ByteWriter all;
  for (const auto& [barrier, tail] : tails_) all.bytes(encode_change(tail));
  std::map<Nanos, NodeSet> by_end;
  for (const auto& [node, time_ns] : totals_ends_ns_) by_end[time_ns].add(node);
  for (const auto& [time_ns, nodes] : by_end) all.bytes(encode_change(TotalsEnd{nodes, time_ns}));
  return all.str();
}

std::size_t SealedLogs::entry_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [barrier, tail] : tails_) {
    for (const Entry& entry : tail.entries) bytes += entry.bytes.size();
  }
  return bytes;
}

void SealedLogs::commit() {
  constexpr std::size_t kAlwaysTriedBytes = 64U << 10;
  if (changes_.size() == 0) return;
  const auto snapshot = [&] { return encode_all(); };
  try {
    if (!retry_at_bytes_) {
      redo_->write(changes_.view(), snapshot);
    } else if (entry_bytes() <= *retry_at_bytes_) {
      redo_->rewrite(snapshot());
      retry_at_bytes_.reset();
    }
  } catch (const std::system_error&) {
    retry_at_bytes_ = std::max(entry_bytes() / 2, kAlwaysTriedBytes);
  }
  changes_.clear();
}

std::map<BarrierId, LogEnd> log_ends_in(RedoLog& redo) {
  const SealedLogs logs(redo);
  std::map<BarrierId, LogEnd> ends;
  for (const auto& [barrier, tail] : logs.tails()) ends[barrier] = tail.end;
  return ends;
}

}  // namespace lastin
