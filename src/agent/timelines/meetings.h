// Which ranks one rank keeps meeting in collectives, and so which component it is in.
#pragma once

#include <unordered_set>

#include "agent/placement.h"

namespace lastin::agent {

class Meetings {
 public:
  // The rank has entered so many generations of a communicator of that group.
  void note(const Group& group, std::uint64_t generations) {
    met_alone_ |= group.local.size() == 1 && group.members.size() == 1;
    if (generations < kLeastMeetings || &group == widest_ || !groups_.insert(&group).second) return;
    met_.add(group.members);
    if (widest_ == nullptr || group.members.size() > widest_->members.size()) widest_ = &group;
  }

  // The group that holds all those ranks. Null if there is none, as with a grid's rows and columns.
  [[nodiscard]] const Group* component() const {
    return met_.size() > 1 && met_.size() == widest_->members.size() ? widest_ : nullptr;
  }

  // It has made a collective by itself, as a model of one rank does.
  [[nodiscard]] bool met_alone() const { return met_alone_; }

 private:
  static constexpr std::uint64_t kLeastMeetings = 8;

  std::unordered_set<const Group*> groups_;
  const Group* widest_ = nullptr;
  NodeSet met_;
  bool met_alone_ = false;
};

}  // namespace lastin::agent
