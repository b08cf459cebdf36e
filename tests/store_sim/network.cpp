#include "network.h"

#include <utility>

namespace lastin::store_sim {
namespace {

constexpr Nanos kGiveUp = 3 * kSecond;

}  // namespace

void Network::at(LocalTime time, std::function<void()> action) {
  events_.emplace(std::max(time, now_), std::move(action));
}

void Network::run(LocalTime deadline, const std::function<bool()>& done) {
  while (!(done && done())) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = std::max(now_, deadline);
      return;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
    if (after_each_event) after_each_event();
  }
}

void Network::carry(Place from, Place to, std::function<void()> arrive) {
  if (cuts.contains({from, to}) || one_in(lost_one_in)) return;
  const Nanos longest_ns = one_in(slow_one_in) ? (4 * kSecond) >> below(6) : 3 * kMilli;
  after(20 * kMicro + static_cast<Nanos>(below(longest_ns)), std::move(arrive));
}

void Network::call(Place from, Slot to, const Request& request, Respond respond) {
  const auto caller = std::make_shared<Respond>(std::move(respond));
  const auto finish = [caller](const std::optional<Reply>& reply) {
    if (*caller) std::exchange(*caller, nullptr)(reply);
  };
  after(kGiveUp, [finish] { finish(std::nullopt); });
  const Respond send_back = [this, from, to, finish](const std::optional<Reply>& reply) {
    carry(raw(to), from, [finish, bytes = reply ? encode(*reply) : ""] {
      finish(bytes.empty() ? std::nullopt : std::optional(decode_reply(bytes)));
    });
  };
  carry(from, raw(to), [this, to, send_back, bytes = encode(request)] {
    deliver(to, decode_request(bytes), send_back);
  });
}

void SimChannel::send(Slot slot, const Request& request) {
  if (!busy_.insert(slot).second) throw std::logic_error("two requests to one collector at once");
  network_.call(place_, slot, request, [slot, outcomes = outcomes_](std::optional<Reply> reply) {
    const char* const error = reply ? "" : "no answer";
    outcomes->push_back({slot, std::move(reply), error});
  });
}

std::vector<Outcome> SimChannel::wait(LocalTime deadline) {
  network_.run(deadline, [&] { return !outcomes_->empty(); });
  for (const Outcome& outcome : *outcomes_) busy_.erase(outcome.slot);
  return std::exchange(*outcomes_, {});
}

}  // namespace lastin::store_sim
