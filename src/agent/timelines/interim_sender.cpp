#include "agent/timelines/interim_sender.h"

#include <utility>

namespace lastin::agent {
namespace {

// Each piece repeats its ops' names, so it is exceeded to keep a rank's rows together.
constexpr std::size_t kInterimPieceRows = 16'384;

}  // namespace

void InterimSender::begin(Nanos from_ns, std::uint64_t rows) {
  waiting_.clear();
  for (const std::uint64_t slot : std::exchange(used_slots_, {})) ready_.push_back({slot});
  // Windows are due at whole seconds, and each host ends its own a moment later.
  origin_ns_ = from_ns / kSecond * kSecond;
  ops_every_ns_ = kOpsEveryNs * static_cast<Nanos>(1 + rows / kMostRowsAtThatPace);
  sums_due_ns_ = origin_ns_ + kSumsEveryNs;
  ops_due_ns_ = origin_ns_ + ops_every_ns_;
}

void InterimSender::resume(Nanos from_ns, std::uint64_t rows) {
  begin(from_ns, rows);
  next_ops_ = InterimKind::successors_ops;
  for (std::uint8_t kind = 0; kind < kInterimKinds; ++kind)
    used_slots_.insert(interim_slot(first_rank_, InterimKind{kind}));
}

Nanos InterimSender::next_after(Nanos now_ns, Nanos every_ns) const {
  return now_ns + every_ns - (now_ns - origin_ns_) % every_ns;
}

void InterimSender::add_sums(TotalsWindow window) {
  sums_due_ns_ = next_after(window.to_ns, kSumsEveryNs);
  const std::uint64_t slot = interim_slot(first_rank_, InterimKind::sums);
  used_slots_.insert(slot);
  ready_.push_back({slot, encode_interim_totals(std::move(window))});
}

void InterimSender::add_ops(TotalsWindow window) {
  ops_due_ns_ = next_after(window.to_ns, ops_every_ns_);
  const InterimKind kind = std::exchange(
      next_ops_, next_ops_ == InterimKind::even_ops ? InterimKind::odd_ops : InterimKind::even_ops);
  const std::vector<OpTotals> rows = std::exchange(window.rows, {});
  for (auto from = rows.begin(); from != rows.end();) {
    const auto last = from + std::min<std::ptrdiff_t>(kInterimPieceRows, rows.end() - from) - 1;
    const auto end =
        std::find_if(last, rows.end(), [&](const OpTotals& row) { return row.node != last->node; });
    TotalsWindow part = window;
    part.rows.assign(from, end);
    const std::uint64_t slot = interim_slot(from->node, kind);
    used_slots_.insert(slot);
    waiting_.push_back({window.to_ns + kInterimSpreadNs * raw(from->node) / all_ranks_,
                        {slot, encode_interim_totals(std::move(part))}});
    from = end;
  }
}

std::vector<InterimPiece> InterimSender::take(Nanos now_ns) {
  for (; !waiting_.empty() && waiting_.front().due_ns <= now_ns; waiting_.pop_front())
    ready_.push_back(std::move(waiting_.front().piece));
  return std::exchange(ready_, {});
}

}  // namespace lastin::agent
