#include "faults.h"

#include <fmt/format.h>

namespace lastin::store_sim {

Faults::Faults(Cluster& cluster, History& history, Counts& counts, bool one_at_a_time,
               LocalTime end)
    : cluster_(cluster),
      network_(cluster.network),
      history_(history),
      counts_(counts),
      one_at_a_time_(one_at_a_time),
      end_(end),
      backups_(cluster.collectors.size()) {
  if (!one_at_a_time) {
    network_.slow_one_in = std::array{0, 8, 40}[network_.below(3)];
    network_.lost_one_in = std::array{0, 0, 200}[network_.below(3)];
  }
  for (Place place = 0; place < cluster.collectors.size(); ++place) {
    restart(place, !one_at_a_time && network_.one_in(8) ? 3 * kSecond : 0);
  }
  network_.after(kMilli, [this] { next(); });
}

std::vector<Generation> Faults::damage_in(Place place, const Replica& replica) {
  Archive archive(cluster_.collectors[place].disk);
  std::vector<Generation> spots;
  for (Generation from = replica.log.info.first; from < replica.extent.end;) {
    const Slice slice = archive.read(replica, from, replica.extent.end);
    from =
        slice.damaged_at ? spots.emplace_back(*slice.damaged_at) + 1 : slice.entries.back().end();
  }
  return spots;
}

bool Faults::is_on_no_disk(const Replica& replica, Generation generation) {
  return std::ranges::all_of(cluster_.collectors, [&](CollectorProcess& collector) {
    return Archive(collector.disk).read(replica, generation, generation + 1).entries.empty();
  });
}

void Faults::note_lone_damage(Place victim) {
  for (const Replica& replica : Archive(cluster_.collectors[victim].disk).replicas().items) {
    for (const Generation at : damage_in(victim, replica)) {
      if (at >= history_.logs.at(replica.log.id).promised && is_on_no_disk(replica, at))
        lone_damage_[replica.log.id].insert(at);
    }
  }
}

void Faults::note_ruins() {
  for (Place place = 0; place < cluster_.collectors.size() && !lone_damage_.empty(); ++place) {
    if (place == bereft_ || cluster_.collectors[place].recovered()) continue;
    for (auto& [log, generations] : std::exchange(lone_damage_, {}))
      ruined_[log].merge(generations);
  }
}

bool Faults::has_three_copies_but_for_ruins(const Log& log, Generation end) {
  return std::ranges::all_of(log.replicas, [&](Slot slot) {
    const Replica replica =
        Archive(cluster_.collectors[raw(slot)].disk).replica(log.id).items.at(0);
    return replica.extent.end == end &&
           std::ranges::includes(ruined_[log.id], damage_in(raw(slot), replica));
  });
}

// It has met all its peers, and every row that its catalogue promises can be read.
bool Faults::whole(Place place, bool but_for_ruins) {
  CollectorProcess& collector = cluster_.collectors[place];
  if (!collector.recovered()) return false;
  if (bereft_ != place) return true;
  for (const Replica& replica : Archive(collector.disk).replicas().items) {
    for (const Generation at : damage_in(place, replica)) {
      if (!but_for_ruins || !ruined_[replica.log.id].contains(at) || !is_on_no_disk(replica, at))
        return false;
    }
  }
  return true;
}

void Faults::next() {
  if (network_.now() >= end_) return;
  network_.after(static_cast<Nanos>(network_.below(900 * kMilli)), [this] { next(); });
  if (bereft_ && whole(*bereft_)) bereft_.reset();
  if (!bereft_) lone_damage_.clear();
  const Place victim = network_.below(cluster_.collectors.size());
  if (network_.one_in(3) && bereft_ != victim)
    backups_[victim] = cluster_.collectors[victim].disk.rows();
  if (one_at_a_time_) {
    if (network_.now() < calm_from_ || bereft_) return;
    for (Place place = 0; place < cluster_.collectors.size(); ++place) {
      if (!whole(place)) return;
    }
  }
  const auto length_ns = static_cast<Nanos>(network_.below((4 * kSecond) >> network_.below(8)));
  // Callers take this long to give up on lost messages, and a collector a moment to catch up.
  calm_from_ = network_.now() + length_ns + 4 * kSecond;
  ++counts_.faults;
  strike(victim, length_ns);
  note_ruins();
}

void Faults::strike(Place victim, Nanos length_ns) {
  CollectorProcess& collector = cluster_.collectors[victim];
  const auto say = [&](std::string_view what) {
    history_.fault(fmt::format("collector {} {}, for {} ms", victim, what, length_ns / kMilli));
  };
  std::vector<std::pair<Place, Place>> links;
  switch (network_.below(one_at_a_time_ ? 7 : 10)) {
    case 0:
      say("is killed");
      collector.die();
      return restart(victim, length_ns);
    case 1:
      say("loses power during a sync");
      collector.disk.cut =
          network_.one_in(2) ? FakeDisk::Cut::before_sync : FakeDisk::Cut::after_sync;
      network_.after(length_ns, [&collector] { collector.disk.cut = FakeDisk::Cut::none; });
      return restart(victim, length_ns);
    case 2:
      say("is paused");
      return collector.pause(length_ns);
    case 3:
      say("is out of disk space");
      collector.disk.full = true;
      return network_.after(length_ns, [&collector] { collector.disk.full = false; });
    case 4:
      say("is cut off");
      for (Place other = 0, ways = 1 + network_.below(3); other < cluster_.places(); ++other) {
        if ((ways & 1) != 0) links.emplace_back(victim, other);
        if ((ways & 2) != 0) links.emplace_back(other, victim);
      }
      return cut(links, length_ns);
    case 5:
    case 6:
      return lose_disk(victim, length_ns);
    case 7:
      say("and all the others lose power");
      for (Place place = 0; place < cluster_.collectors.size(); ++place) {
        cluster_.collectors[place].die();
        restart(place, static_cast<Nanos>(network_.below(length_ns + 1)));
      }
      return;
    default:
      history_.fault(fmt::format("some links are cut one way, for {} ms", length_ns / kMilli));
      for (Place from = 0; from < cluster_.places(); ++from) {
        for (Place to = 0; to < cluster_.places(); ++to) {
          if (network_.one_in(5)) links.emplace_back(from, to);
        }
      }
      return cut(links, length_ns);
  }
}

void Faults::lose_disk(Place victim, Nanos length_ns) {
  if (bereft_ && bereft_ != victim) return;
  CollectorProcess& collector = cluster_.collectors[victim];
  bereft_ = victim;
  ++counts_.disks_lost;
  collector.die();
  const std::uint64_t how = network_.below(3);
  history_.fault(fmt::format("collector {} comes back with {} disk after {} ms", victim,
                             std::array{"an empty", "an old", "a bit-flipped"}[how],
                             length_ns / kMilli));
  if (how == 0) collector.disk.rows().clear();
  if (how == 1) collector.disk.rows() = backups_[victim];
  for (auto flips = how == 2 ? 1 + network_.below(12) : 0; flips > 0; --flips) {
    collector.disk.flip_bit(network_.random);
  }
  note_lone_damage(victim);
  restart(victim, length_ns);
}

void Faults::cut(const std::vector<std::pair<Place, Place>>& links, Nanos length_ns) {
  network_.cuts.insert(links.begin(), links.end());
  network_.after(length_ns, [this, links] {
    for (const auto& link : links) network_.cuts.extract(link);
  });
}

void Faults::restart(Place victim, Nanos after_ns) {
  const Nanos clock_error_ns =
      network_.one_in(4) ? -static_cast<Nanos>(network_.below(60 * kSecond)) : 0;
  network_.after(after_ns, [=, this] { cluster_.collectors[victim].start(clock_error_ns); });
}

void Faults::mend() {
  network_.slow_one_in = network_.lost_one_in = 0;
  network_.run(std::max(calm_from_, network_.now()) + 6 * kSecond);
  history_.fault("all is mended");
  for (Place place = 0; place < cluster_.collectors.size(); ++place) {
    history_.require(whole(place, true), "a collector catches up, and repairs its damage");
  }
  bereft_.reset();
}

}  // namespace lastin::store_sim
