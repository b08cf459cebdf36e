// Which ranks one rank keeps meeting in collectives, and so which component it is in.
#pragma once

#include <optional>
#include <span>
#include <unordered_map>

#include "agent/placement.h"

namespace lastin::agent {

class Meetings {
 public:
  // The rank has entered a communicator of that group at these ticks, and so many times in all.
  void note(const Group& group, std::span<const std::uint64_t> ticks, std::uint64_t generations);

  // The group that holds all those ranks. Null if there is none, as with a grid's rows and columns.
  // Meetings that served only the set-up do not count.
  [[nodiscard]] const Group* component() const;

  struct Former {
    const Group* group = nullptr;
    std::uint64_t until_ticks = 0;
  };
  // The widest group of all, and when that component took over from it. Nothing if it is no wider.
  [[nodiscard]] std::optional<Former> before(const Group& component) const;

  // Whether it has gone on meeting ranks outside that part since it first met the part.
  [[nodiscard]] bool still_meets_outside(const Group& part) const;

  // It has made a collective by itself, as a model of one rank does.
  [[nodiscard]] bool met_alone() const { return met_alone_; }

  // For a checkpoint.
  void save(ByteWriter& out) const;
  void restore(ByteReader& in, Placement& placement);

 private:
  // In ticks.
  struct Times {
    std::uint64_t count = 0;
    std::uint64_t first = 0;         // Zero if that was before this agent's time.
    std::uint64_t midway = 0;        // Of those that it takes to count.
    std::uint64_t last_but_one = 0;  // One last meeting, as at the end, does not revive a group.
    std::uint64_t last = 0;
    bool counts = false;
  };

  std::unordered_map<const Group*, Times> groups_;
  std::vector<const Group*> counted_;  // Those that it has met often enough.
  std::uint64_t latest_ticks_ = 0;
  std::uint64_t newest_midway_ticks_ = 0;  // Of the last group that came to count.
  bool met_alone_ = false;
};

}  // namespace lastin::agent
