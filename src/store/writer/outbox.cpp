#include "store/writer/outbox.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "record/batch.h"
#include "record/lost_record.h"
#include "record/reason.h"
#include "store/log/codec.h"

namespace lastin {
namespace {

// From the default buffer up, this many ordinary rows count as one record. That is half a minute
// at 500,000 a second, in about the same bytes.
constexpr std::uint64_t kRowsARecord = 256;
// For a third collector that is a little behind. One that is further behind asks its peers.
constexpr std::size_t kKeptBytes = 1U << 20;
constexpr std::size_t kMaxReasonBytes = 4096;
// Each delivery costs every replica a sync. So full batches too wait for seal(), up to this much.
constexpr std::size_t kWaitingRecords = 4'096;
constexpr std::size_t kWaitingBytes = 128U << 10;
// So many ranges keep their own reason although there is no room for records.
constexpr std::uint64_t kSpareRanges = 64;
// A chain at its limit on length takes about this much.
constexpr std::size_t kBytesARecord = 32U << 10;
// Well within what a file for `lastin recover` can list.
constexpr std::size_t kMostEntries = codec::kMaxItems / 2;

std::size_t byte_bound(std::size_t buffer_records) {
  return std::clamp<std::size_t>(buffer_records, 512, 1ULL << 40) * kBytesARecord;
}

}  // namespace

Outbox::Outbox(Log log, std::size_t buffer_records, std::size_t batch_records)
    : log_(std::move(log)),
      buffer_records_(buffer_records),
      record_weight_(buffer_records < kDefaultBufferRecords ? 1 : kRowsARecord),
      sealed_(log_.info.first),
      due_(sealed_),
      next_(sealed_),
      batch_(std::clamp<std::size_t>(batch_records, 1, kBatchRecords)) {}

Outbox::Outbox(Log log, const std::vector<Entry>& entries) : Outbox(std::move(log), 0) {
  resume({.entries = entries, .closed = true});
}

void Outbox::resume(const LogTail& tail) {
  for (const Entry& entry : tail.entries) {
    if (entry.kind != EntryKind::closing) delivery_.undelivered += entry.count;
    push(entry, 1);
  }
  next_ = due_ = sealed_ = std::max(sealed_, tail.end.generation);
  triggered_ns_ = tail.end.triggered_ns;
  closed_ = tail.closed;
}

LogTail Outbox::tail(Generation from) const {
  return {log_, oldest(), entries(from, SIZE_MAX), {sealed_, triggered_ns_}, closed_};
}

std::uint64_t Outbox::weight_of(const RecordColumns& batch) const {
  return batch.size() + (record_weight_ - 1) * batch.walked.size();
}

std::uint64_t Outbox::room() const {
  const std::uint64_t used = unconfirmed_weight_ + weight_of(batch_.columns());
  return std::max(buffer_records_ * record_weight_, used) - used;
}

bool Outbox::holds_most() const {
  return weights_.size() >= kMostEntries || unconfirmed_bytes_ >= byte_bound(buffer_records_);
}

bool Outbox::crowded() const {
  return unconfirmed_weight_ > buffer_records_ * record_weight_ / 2 ||
         weights_.size() > kMostEntries / 2 || unconfirmed_bytes_ > byte_bound(buffer_records_) / 2;
}

// Whether the first of these generations can be taken. If not, all are dropped.
bool Outbox::admits(Generation first, std::uint64_t count) {
  if (first > next_) drop(first, 0, {});
  if (stopped_ || (overflowing_ ? crowded() : full())) {
    drop(first, count, stopped_.value_or(""));
    return false;
  }
  seal_dropped();
  return true;
}

void Outbox::append(Record record) {
  if (closed_ || record.generation < next_ || !admits(record.generation, 1)) return;
  end_chains_before(dropped_to_, record);
  batch_.add(std::move(record));
  ++next_;
  ++delivery_.undelivered;
  if (batch_.full()) seal_batch();
}

void Outbox::append(RecordColumns& columns) {
  std::size_t row = std::max(next_, columns.first) - columns.first;
  while (!closed_ && row < columns.size() && admits(columns.first + row, columns.size() - row)) {
    const std::size_t end = batch_.add(columns, row, row + std::min(columns.size() - row, room()));
    next_ = columns.first + end;
    delivery_.undelivered += end - row;
    row = end;
    if (batch_.full()) seal_batch();
  }
}

void Outbox::append_totals(std::string piece) {
  if (closed_ || stopped_) return;
  if (!holds_most()) seal_piece();
  latest_piece_ = std::move(piece);
  if (!holds_most()) seal_piece();
}

void Outbox::seal_piece() {
  if (!latest_piece_) return;
  push({EntryKind::totals, next_, 1, *std::exchange(latest_piece_, {})}, record_weight_);
  ++next_;
  ++delivery_.undelivered;
}

void Outbox::drop(Generation first, std::uint64_t count, const std::string& reason) {
  if (closed_ || first < next_) return;
  if (first > next_) {
    drop(next_, first - next_, stopped_.value_or(std::string(drop_text::kNeverHandedOver)));
  }
  if (count == 0) return;
  seal_batch();
  const bool own_reason =
      !reason.empty() && unconfirmed_weight_ < (buffer_records_ + kSpareRanges) * record_weight_;
  if (own_reason || !(overflowing_ && crowded())) {
    const bool overflows = !own_reason && full();
    std::string why = overflows ? fmt::format(drop_text::kBufferFull, buffer_records_)
                                : reason.substr(0, kMaxReasonBytes);
    if (why != drop_reason_) seal_dropped();
    drop_reason_ = std::move(why);
    overflowing_ = overflows;
  }
  dropped_to_ = next_ = first + count;
  delivery_.undelivered += count;
}

void Outbox::stop(const std::string& reason) {
  if (closed_ || stopped_) return;
  if (sealed_ < next_ && !drop_reason_) drop_reason_ = reason;
  batch_.clear();
  stopped_ = reason;
}

void Outbox::close(const std::string& failure) {
  if (closed_) return;
  seal_batch();
  seal_dropped();
  seal_piece();
  const std::string& text = stopped_ && !tells_of_failure(failure) ? *stopped_ : failure;
  push({EntryKind::closing, next_, 1, text.substr(0, kMaxReasonBytes)}, record_weight_);
  make_due();
  closed_ = true;
}

void Outbox::seal() {
  seal_batch();
  if (!(overflowing_ && crowded())) seal_dropped();
  if (!holds_most()) seal_piece();
  make_due();
}

void Outbox::make_due() {
  due_ = sealed_;
  waiting_bytes_ = 0;
  waiting_weight_ = 0;
}

void Outbox::seal_batch() {
  const RecordColumns& columns = batch_.columns();
  if (columns.size() == 0) return;
  push({EntryKind::batch, sealed_, columns.size(), encode_columns(columns)}, weight_of(columns));
  const bool ends_walked =
      !columns.walked.empty() && columns.walked.back().generation + 1 == sealed_;
  triggered_ns_ = ends_walked ? columns.walked.back().triggered_ns : columns.triggered_ns.back();
  batch_.clear();
}

void Outbox::seal_dropped() {
  if (!drop_reason_) return;
  while (sealed_ < next_) {
    const std::uint64_t count = std::min(next_ - sealed_, kMaxEntryGenerations);
    push({EntryKind::dropped, sealed_, count, *drop_reason_}, record_weight_);
  }
  drop_reason_.reset();
  overflowing_ = false;
}

void Outbox::push(Entry entry, std::uint64_t weight) {
  // First, so that nothing has changed if it throws.
  weights_.resize(held_.size() - confirmed_entries_ + 1);
  weights_.back() = weight;
  const Entry& held = held_.emplace_back(std::move(entry));
  sealed_ = held.end();
  triggered_ns_.reset();
  unconfirmed_weight_ += weight;
  waiting_weight_ += weight;
  unconfirmed_bytes_ += held.bytes.size();
  waiting_bytes_ += held.bytes.size();
  if (waiting_weight_ >= std::min(kWaitingRecords, buffer_records_ / 16) * record_weight_ ||
      waiting_bytes_ >= kWaitingBytes) {
    make_due();
  }
}

void Outbox::confirm(Generation end) {
  confirmed_ = true;
  for (; confirmed_entries_ < held_.size(); ++confirmed_entries_) {
    const Entry& entry = held_[confirmed_entries_];
    if (entry.end() > end) break;
    unconfirmed_weight_ -= weights_.front();
    weights_.pop_front();
    unconfirmed_bytes_ -= entry.bytes.size();
    confirmed_bytes_ += entry.bytes.size();
    if (entry.kind == EntryKind::closing) continue;
    delivery_.undelivered -= entry.count;
    (entry.kind == EntryKind::batch ? delivery_.saved : delivery_.dropped) += entry.count;
  }
}

void Outbox::release(Generation end) {
  for (; confirmed_entries_ > 0; --confirmed_entries_) {
    if (held_[0].end() > end && confirmed_bytes_ <= kKeptBytes) break;
    confirmed_bytes_ -= held_[0].bytes.size();
    held_.pop_front();
  }
}

std::vector<Entry> Outbox::entries(Generation from, std::size_t budget_bytes) const {
  std::vector<Entry> taken;
  auto next = std::ranges::partition_point(held_, [&](const Entry& e) { return e.end() <= from; });
  for (std::size_t bytes = 0; next != held_.end() && bytes < budget_bytes; ++next) {
    bytes += next->bytes.size() + sizeof(Entry);
    taken.push_back(*next);
  }
  return taken;
}

void Outbox::add_to(Delivery& delivery) const {
  if (!log_.is_barrier()) return;
  delivery.saved += delivery_.saved;
  delivery.dropped += delivery_.dropped;
  delivery.undelivered += delivery_.undelivered;
}

}  // namespace lastin
