#include "sim/event_queue.h"

#include <algorithm>
#include <bit>

namespace lastin::sim {
namespace {

constexpr auto kLater = [](const Happening& a, const Happening& b) { return a.rank() > b.rank(); };
constexpr std::size_t kSpareDatagrams = 1'024;

}  // namespace

EventQueue::EventQueue(Deal deal, std::uint32_t index)
    : deal_(deal),
      index_(index),
      leaves_(std::bit_ceil((deal.seat_of(NodeId{deal.nodes - 1}) | (Deal::kBlock - 1)) + 1)),
      soonest_(2 * leaves_, SimTime::never()),
      heaps_(leaves_) {}

void EventQueue::post(EventQueue& to, Happening happening) {
  if (&to == this) {
    push(std::move(happening));
  } else {
    outbox_.emplace_back(&to, std::move(happening));
  }
}

void EventQueue::send_mail() {
  for (auto& [to, happening] : outbox_) {
    const std::scoped_lock lock(to->mutex_);
    to->inbox_next_ = std::min(to->inbox_next_, happening.at);
    to->inbox_.push_back(std::move(happening));
  }
  outbox_.clear();
}

void EventQueue::take_mail() {
  const std::scoped_lock lock(mutex_);
  for (Happening& happening : inbox_) push(std::move(happening));
  inbox_.clear();
  inbox_next_ = SimTime::never();
}

void EventQueue::push(Happening happening) {
  const std::uint32_t seat = deal_.seat_of(happening.node);
  if (happening.at < soonest_[leaves_ + seat]) set_next(seat, happening.at);
  std::vector<Happening>& heap = heaps_[seat];
  heap.push_back(std::move(happening));
  if (heap.size() > 1) std::ranges::push_heap(heap, kLater);
}

void EventQueue::set_next(std::uint32_t seat, SimTime time) {
  for (std::size_t index = leaves_ + seat; index > 0 && soonest_[index] != time; index /= 2) {
    soonest_[index] = time;
    time = std::min(time, soonest_[index ^ 1]);
  }
}

std::optional<NodeId> EventQueue::due_before(SimTime limit) const {
  if (soonest_[1] >= limit) return std::nullopt;
  std::size_t index = 1;
  while (index < leaves_) index = 2 * index + (soonest_[2 * index] < limit ? 0 : 1);
  return deal_.node_at(index_, static_cast<std::uint32_t>(index - leaves_));
}

const Happening* EventQueue::first(NodeId node) const {
  const std::vector<Happening>& heap = heaps_[deal_.seat_of(node)];
  return heap.empty() ? nullptr : &heap.front();
}

Happening EventQueue::pop(NodeId node) {
  std::vector<Happening>& heap = heaps_[deal_.seat_of(node)];
  std::ranges::pop_heap(heap, kLater);
  Happening happening = std::move(heap.back());
  heap.pop_back();
  return happening;
}

void EventQueue::set_alarm(NodeId node, SimTime alarm) {
  const Happening* happening = first(node);
  set_next(deal_.seat_of(node), happening == nullptr ? alarm : std::min(alarm, happening->at));
}

std::string EventQueue::copy(std::string_view datagram) {
  if (spare_.empty()) return std::string(datagram);
  std::string bytes = std::move(spare_.back());
  spare_.pop_back();
  bytes = datagram;
  return bytes;
}

void EventQueue::recycle(std::string datagram) {
  if (spare_.size() < kSpareDatagrams) spare_.push_back(std::move(datagram));
}

}  // namespace lastin::sim
