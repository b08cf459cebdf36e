// Virtual time, and calls between places that can be slow, lost or cut off one way.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "store/log/channel.h"

namespace lastin::store_sim {

// Collectors are the first places, by slot. Writers and readers follow.
using Place = std::size_t;

class Network {
 public:
  // An empty reply is a closed connection.
  using Respond = std::function<void(const std::optional<Reply>&)>;
  using Deliver = std::function<void(Slot, Request, Respond)>;

  explicit Network(std::uint64_t seed) : random(seed) {}

  [[nodiscard]] LocalTime now() const { return now_; }
  void at(LocalTime time, std::function<void()> action);
  void after(Nanos delay_ns, std::function<void()> action) {
    at(now_ + delay_ns, std::move(action));
  }
  // Runs events up to the deadline, or until `done`.
  void run(LocalTime deadline, const std::function<bool()>& done = {});

  // `respond` is called once, at the latest when the caller gives up. The request may still arrive
  // after that.
  void call(Place from, Slot to, const Request& request, Respond respond);

  std::uint64_t below(std::uint64_t limit) { return random() % limit; }
  bool one_in(std::uint64_t count) { return count != 0 && below(count) == 0; }

  std::mt19937_64 random;
  Deliver deliver;
  std::function<void()> after_each_event;
  std::multiset<std::pair<Place, Place>> cuts;  // From, to.
  std::uint64_t slow_one_in = 0;                // Messages that take up to seconds.
  std::uint64_t lost_one_in = 0;

 private:
  void carry(Place from, Place to, std::function<void()> arrive);

  LocalTime now_{kSecond};
  std::multimap<LocalTime, std::function<void()>> events_;
};

// Waiting on it runs the rest of the world.
class SimChannel : public Channel {
 public:
  SimChannel(Network& network, Place place, std::size_t slots)
      : network_(network), place_(place), slots_(slots) {}

  [[nodiscard]] std::size_t slots() const override { return slots_; }
  [[nodiscard]] std::string name(Slot slot) const override { return std::to_string(raw(slot)); }
  LocalTime now() override { return network_.now(); }
  void send(Slot slot, const Request& request) override;
  [[nodiscard]] bool busy(Slot slot) const override { return busy_.contains(slot); }
  std::vector<Outcome> wait(LocalTime deadline) override;

 private:
  Network& network_;
  Place place_;
  std::size_t slots_;
  std::set<Slot> busy_;
  std::shared_ptr<std::vector<Outcome>> outcomes_ = std::make_shared<std::vector<Outcome>>();
};

}  // namespace lastin::store_sim
