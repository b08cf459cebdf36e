#include "sim/agenda.h"

#include <algorithm>

namespace lastin::sim {
namespace {

constexpr auto kLater = [](const Happening& a, const Happening& b) { return a.rank() > b.rank(); };

}  // namespace

void Agenda::post(Agenda& to, Happening happening) {
  if (&to == this) {
    push(std::move(happening));
  } else {
    outbox_.emplace_back(&to, std::move(happening));
  }
}

void Agenda::send_mail() {
  for (auto& [to, happening] : outbox_) {
    const std::scoped_lock lock(to->mutex_);
    to->inbox_next_ = std::min(to->inbox_next_, happening.at);
    to->inbox_.push_back(std::move(happening));
  }
  outbox_.clear();
}

void Agenda::take_mail() {
  const std::scoped_lock lock(mutex_);
  for (Happening& happening : inbox_) push(std::move(happening));
  inbox_.clear();
  inbox_next_ = SimTime::never();
}

void Agenda::push(Happening happening) {
  heap_.push_back(std::move(happening));
  std::ranges::push_heap(heap_, kLater);
}

Happening Agenda::pop() {
  std::ranges::pop_heap(heap_, kLater);
  Happening happening = std::move(heap_.back());
  heap_.pop_back();
  return happening;
}

SimTime Agenda::next() const {
  return heap_.empty() ? inbox_next_ : std::min(heap_.front().at, inbox_next_);
}

}  // namespace lastin::sim
