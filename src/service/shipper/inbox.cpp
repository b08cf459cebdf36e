#include "service/shipper/inbox.h"

namespace lastin {

bool Inbox::overflows(BarrierId barrier, Generation generation) {
  if (calls_.size() < most_records_) return false;
  const auto [place, added] = overflow_.try_emplace(barrier, calls_.size());
  if (added) {
    calls_.emplace_back(barrier, Dropped{generation, 0, "records came faster than they were sent"});
  }
  ++std::get<Dropped>(calls_[place->second].second).count;
  return true;
}

void Inbox::append(BarrierId barrier, Record&& record) {
  if (!overflows(barrier, record.generation)) calls_.emplace_back(barrier, std::move(record));
}

void Inbox::drop(BarrierId barrier, Generation generation, const std::string& reason) {
  if (!overflows(barrier, generation)) calls_.emplace_back(barrier, Dropped{generation, 1, reason});
}

void Inbox::empty_into(Writer& writer) {
  for (const auto& [barrier, waiting] : waiting_) writer.waiting_for(waiting);
  if (silent_) writer.silent(*silent_);
  for (auto& [barrier, what] : calls_) {
    if (auto* record = std::get_if<Record>(&what)) {
      writer.append(barrier, std::move(*record));
    } else if (const auto* dropped = std::get_if<Dropped>(&what)) {
      writer.drop(barrier, dropped->first, dropped->count, dropped->reason);
    } else if (const auto* info = std::get_if<BarrierInfo>(&what)) {
      writer.open(barrier, *info);
    } else {
      writer.close(barrier, std::get<std::string>(what));
    }
  }
  calls_.clear();
  overflow_.clear();
  waiting_.clear();
  silent_.reset();
}

}  // namespace lastin
