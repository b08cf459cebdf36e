#include "agent/timelines/meetings.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

constexpr std::uint64_t kLeastMeetings = 8;

}  // namespace

void Meetings::note(const Group& group, std::span<const std::uint64_t> ticks,
                    std::uint64_t generations) {
  met_alone_ |= group.local.size() == 1 && group.members.size() == 1;
  Times& times = groups_[&group];
  if (times.count == 0 && generations == ticks.size()) times.first = ticks.front();
  if (times.first != 0 && times.midway == 0 && times.count + ticks.size() > kLeastMeetings / 2)
    times.midway = ticks[kLeastMeetings / 2 - times.count];
  times.count += ticks.size();
  const std::uint64_t before = ticks.size() > 1 ? ticks[ticks.size() - 2] : 0;
  times.last_but_one = std::max({times.last_but_one, before, std::min(times.last, ticks.back())});
  times.last = std::max(times.last, ticks.back());
  if (times.last_but_one == 0) times.last_but_one = times.last;
  latest_ticks_ = std::max(latest_ticks_, times.last);
  if (generations < kLeastMeetings || std::exchange(times.counts, true)) return;
  counted_.push_back(&group);
  newest_midway_ticks_ = std::max(newest_midway_ticks_, times.midway);
}

const Group* Meetings::component() const {
  const Group* widest = nullptr;
  NodeSet met;
  for (const Group* group : counted_) {
    const Times& times = groups_.at(group);
    // It has not met since another group took over, or for longer than it did.
    const bool over = times.last_but_one < newest_midway_ticks_ ||
                      latest_ticks_ - times.last_but_one > times.last_but_one - times.first;
    if (over) continue;
    met.add(group->members);
    if (widest == nullptr || group->members.size() > widest->members.size()) widest = group;
  }
  return met.size() > 1 && met.size() == widest->members.size() ? widest : nullptr;
}

std::optional<Meetings::Former> Meetings::before(const Group& component) const {
  const Group* widest =
      std::ranges::max(counted_, {}, [](const Group* group) { return group->members.size(); });
  if (widest->members.size() == component.members.size()) return std::nullopt;
  return Former{widest, groups_.at(&component).first};
}

bool Meetings::still_meets_outside(const Group& part) const {
  const auto own = groups_.find(&part);
  return own != groups_.end() && std::ranges::any_of(groups_, [&](const auto& other) {
           return other.second.last > own->second.first &&
                  !other.first->members.without(part.members).empty();
         });
}

void Meetings::save(ByteWriter& out) const {
  out.varint(groups_.size());
  for (const auto& [group, times] : groups_) {
    group->members.encode(out);
    for (const std::uint64_t value :
         {times.count, times.first, times.midway, times.last_but_one, times.last})
      out.varint(value);
  }
  out.varint(counted_.size());
  for (const Group* group : counted_) group->members.encode(out);
  out.varint(latest_ticks_);
  out.varint(newest_midway_ticks_);
  out.u8(met_alone_ ? 1 : 0);
}

void Meetings::restore(ByteReader& in, Placement& placement) {
  for (std::size_t left = in.count(); left > 0; --left) {
    Times& times = groups_[&placement.group(NodeSet::decode(in))];
    times = {in.varint(), in.varint(), in.varint(), in.varint(), in.varint()};
  }
  for (std::size_t left = in.count(); left > 0; --left)
    groups_[counted_.emplace_back(&placement.group(NodeSet::decode(in)))].counts = true;
  latest_ticks_ = in.varint();
  newest_midway_ticks_ = in.varint();
  met_alone_ = in.u8() != 0;
}

}  // namespace lastin::agent
