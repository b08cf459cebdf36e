#include "store/writer/inbox.h"

#include <utility>

#include "record/reason.h"

namespace lastin {
namespace {

// So many ranges keep their own reason although there is no room for records.
constexpr std::size_t kSpareDrops = 1'024;

}  // namespace

bool Inbox::overflows(BarrierId barrier, Generation first, std::uint64_t count) {
  if (size() < most_records_) return false;
  if (!overflow_.contains(barrier)) {
    calls_.emplace_back(barrier, Dropped{first, 0, std::string(drop_text::kInboxFull)});
    overflow_.emplace(barrier, calls_.size() - 1);
  }
  auto& range = std::get<Dropped>(calls_[overflow_[barrier]].second);
  range.count = first + count - range.first;
  return true;
}

void Inbox::append(BarrierId barrier, Record&& record) {
  if (!overflows(barrier, record.generation)) calls_.emplace_back(barrier, std::move(record));
}

void Inbox::append_columns(BarrierId barrier, RecordColumns&& columns) {
  spent_.clear();
  // A buffer below the default counts every generation, as the writer's does.
  const std::size_t rows_a_record = most_records_ < kDefaultBufferRecords ? 1 : 16;
  const std::size_t records = columns.walked.size() + columns.size() / rows_a_record;
  if (columns.size() == 0 || overflows(barrier, columns.first, columns.size())) return;
  calls_.emplace_back(barrier, std::move(columns));
  in_columns_ += records;
}

void Inbox::drop(BarrierId barrier, Generation first, std::uint64_t count,
                 const std::string& reason) {
  auto* const latest = !calls_.empty() && calls_.back().first == barrier
                           ? std::get_if<Dropped>(&calls_.back().second)
                           : nullptr;
  if (latest != nullptr && latest->first + latest->count == first && latest->reason == reason) {
    latest->count += count;
  } else if (size() < most_records_ + kSpareDrops || !overflows(barrier, first, count)) {
    calls_.emplace_back(barrier, Dropped{first, count, reason});
    overflow_.erase(barrier);
  }
}

void Inbox::add_totals(TotalsWindow&& window) {
  constexpr std::size_t kMostRows = 1U << 20;
  if (totals_rows_ >= kMostRows) return;
  totals_rows_ += window.rows.size() + 1;
  totals_.push_back(std::move(window));
}

void Inbox::add_facts(const std::string& log, const std::string& piece) {
  constexpr std::size_t kMostFactsBytes = 16U << 20;
  if (facts_bytes_ >= kMostFactsBytes) return;
  facts_bytes_ += sizeof(facts_.back()) + facts_.emplace_back(log, piece).second.size();
}

void Inbox::empty_into(Writer& writer) {
  for (const auto& [barrier, waiting] : waiting_) writer.waiting_for(waiting);
  if (silent_) writer.silent(*silent_);
  for (auto& [barrier, what] : calls_) {
    if (auto* record = std::get_if<Record>(&what)) {
      writer.append(barrier, std::move(*record));
    } else if (auto* columns = std::get_if<RecordColumns>(&what)) {
      RecordColumns copy = spent_.emplace_back(std::move(*columns));
      writer.append_columns(barrier, copy);
    } else if (const auto* dropped = std::get_if<Dropped>(&what)) {
      writer.drop(barrier, dropped->first, dropped->count, dropped->reason);
    } else if (const auto* info = std::get_if<BarrierInfo>(&what)) {
      writer.open(barrier, *info);
    } else {
      writer.close(barrier, std::get<std::string>(what));
    }
  }
  totals_rows_ = 0;
  for (TotalsWindow& window : std::exchange(totals_, {})) writer.add_totals(std::move(window));
  for (auto& [slot, bytes] : std::exchange(interim_, {}))
    writer.add_interim({slot, std::move(bytes)});
  facts_bytes_ = 0;
  for (auto& [log, piece] : std::exchange(facts_, {})) writer.add_piece(log, std::move(piece));
  calls_.clear();
  in_columns_ = 0;
  overflow_.clear();
  waiting_.clear();
  silent_.reset();
}

}  // namespace lastin
