// On the first agent: whether word of what happened a second ago may still be on its way. Readers
// take no decision by the facts of such a time, since more come that belong before them.
#pragma once

#include <optional>

#include "clock/time.h"

namespace lastin::agent {

class OutageWatch {
 public:
  // A successor begins with an outage.
  explicit OutageWatch(bool is_successor) : was_away_(is_successor) {}

  // Call it in each turn, and before it is asked.
  void note(LocalTime now, bool some_are_unheard);
  [[nodiscard]] bool is_behind() const;

 private:
  bool was_away_;
  std::optional<LocalTime> noted_;
  std::optional<LocalTime> began_;  // The latest outage,
  LocalTime caught_up_;             // and when all that it held up will have come.
};

}  // namespace lastin::agent
