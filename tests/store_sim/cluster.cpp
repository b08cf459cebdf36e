#include "cluster.h"

#include <utility>

namespace lastin::store_sim {

void Process::in_life(std::uint64_t life, const std::function<void()>& action) {
  if (life != life_) return;
  if (network_.now() < paused_until_) {
    return network_.at(paused_until_, [this, life, action] { in_life(life, action); });
  }
  try {
    action();
    step();
  } catch (const PowerCut&) {
    die();
  }
}

template <class Machine>
void Process::drive(Machine& machine) {
  for (const Slot slot : all_slots(slots_)) {
    const std::optional<Request> request = machine.ask(slot, network_.now());
    if (!request) continue;
    network_.call(place_, slot, *request, [=, this, &machine, life = life_](const auto& reply) {
      in_life(life, [=, this, &machine] {
        if (reply) return machine.on_reply(slot, *reply, network_.now());
        machine.on_failure(slot, network_.now());
      });
    });
  }
  const LocalTime due = std::max(machine.due(), network_.now() + 100 * kMicro);
  if (due >= alarm_) return;
  alarm_ = due;
  network_.at(due, [this, due, life = life_] {
    if (alarm_ == due) in_life(life, [this] { alarm_ = LocalTime::never(); });
  });
}

void Process::die() {
  ++life_;
  alarm_ = LocalTime::never();
  paused_until_ = {};
}

void CollectorProcess::start(Nanos clock_error_ns) {
  if (running()) return;
  const Identity self{kFormatVersion, static_cast<Slot>(place_), static_cast<std::uint32_t>(slots_),
                      machine};
  const auto time_of_day =
      static_cast<Incarnation>(network_.now().ns + 1000 * kSecond + clock_error_ns);
  try {
    collector_.emplace(disk, self, time_of_day, network_.now(), 0, slot_hosts);
  } catch (const PowerCut&) {
    return die();  // After damage, even its start syncs.
  }
  in_life(life_, [] {});
}

void CollectorProcess::die() {
  Process::die();
  collector_.reset();
  disk.roll_back();
  disk.cut = FakeDisk::Cut::none;
  requests_.clear();
  for (const Network::Respond& respond : std::exchange(responds_, {})) respond(std::nullopt);
}

void CollectorProcess::receive(const Request& request, const Network::Respond& respond) {
  if (!running()) return respond(std::nullopt);
  in_life(life_, [=, this] {
    if (is_query(request)) return respond(collector_->query(request, disk));
    requests_.push_back(request);
    responds_.push_back(respond);
    if (requests_.size() > 1) return;
    // Requests gather while a sync would be under way.
    network_.after(static_cast<Nanos>(network_.below(4 * kMilli)), [this, life = life_] {
      in_life(life, [this] {
        const std::vector<Reply> replies = collector_->serve(requests_, network_.now());
        for (std::size_t i = 0; i < replies.size(); ++i) responds_[i](replies[i]);
        requests_.clear();
        responds_.clear();
      });
    });
  });
}

void CollectorProcess::step() {
  collector_->maintain([this] { return network_.now(); });
  drive(*collector_);
  if (disk.has_unsynced_writes()) throw std::logic_error("a collector left writes unsynced");
}

bool CollectorProcess::recovered() {
  return running() && collector_->query(Read{}, disk).state.sure_of_all();
}

void WriterProcess::step() {
  if (!dead) drive(writer);
}

Cluster::Cluster(std::uint64_t seed, std::size_t slots) : network(seed) {
  while (places_ < slots) {
    hosts.push_back(std::to_string(places_));
    collectors.emplace_back(network, new_place(), slots);
  }
  network.deliver = [this](Slot slot, const Request& request, const Network::Respond& respond) {
    collectors[raw(slot)].receive(request, respond);
  };
}

std::unique_ptr<Channel> Cluster::connect(Place place) {
  return std::make_unique<SimChannel>(network, place, collectors.size());
}

WriterProcess& Cluster::add_writer(const RunInfo& run, std::size_t buffer_records) {
  return writers.emplace_back(network, new_place(), hosts, run, buffer_records);
}

}  // namespace lastin::store_sim
