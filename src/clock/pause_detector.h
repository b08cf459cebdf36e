// Notices that this process was stopped, by a gap between the beats of lastin's own thread.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "clock/time.h"

namespace lastin {

class PauseDetector {
 public:
  // beat() must be called at least every `period_ns`.
  PauseDetector(LocalTime now, Nanos period_ns)
      : period_ns_(period_ns), gap_ns_(period_ns + std::min(period_ns, kLeastSureNs)), beat_(now) {}

  void beat(LocalTime now) {
    if (now - beat_ > gap_ns_) {
      if (stops_.size() == kKeptStops) stops_.erase(stops_.begin());
      stops_.push_back({beat_, now});
    }
    beat_ = now;
  }

  // Before a beat: the kernel has said that a stop is over, which may be too brief to leave a gap.
  void go_on(LocalTime now) {
    if (told_stops_.size() == kKeptStops) told_stops_.erase(told_stops_.begin());
    told_stops_.push_back({beat_, now});
  }
  // The most of that window that one of those can have taken.
  [[nodiscard]] Nanos told_stop_ns(LocalTime from, LocalTime to) const {
    Nanos most_ns = 0;
    for (const auto& [stopped, woke] : told_stops_)
      most_ns = std::max(most_ns, std::min(woke, to) - std::max(stopped, from));
    return most_ns;
  }

  // How much of that window surely lay in one of the latest stops.
  [[nodiscard]] Nanos stopped_ns(LocalTime from, LocalTime to) const {
    Nanos sum_ns = 0;
    for (const auto& [stopped, woke] : stops_) {
      const LocalTime due = stopped + period_ns_;
      if (woke - due < kLeastSureNs) continue;
      sum_ns += std::max<Nanos>(std::min(woke, to) - std::max(due, from), 0);
    }
    return sum_ns;
  }

  // A stop may have begun this long before the time from which it is sure.
  [[nodiscard]] Nanos period_ns() const { return period_ns_; }

  // For how much of its way a message was kept from coming by a stop. A full socket drops it, and
  // it is sent again within `resend_ns` of the waking.
  [[nodiscard]] Nanos kept_out_ns(LocalTime sent, LocalTime received, Nanos resend_ns) const {
    Nanos most_ns = 0;
    for (const auto& [stopped, woke] : stops_) {
      if (woke - stopped < period_ns_ + kLeastSureNs || woke <= sent || received <= woke) continue;
      const LocalTime from = std::max(sent, stopped);
      // It is only a slow message if it left as the stop was nearly over.
      const bool resent = received - woke <= resend_ns && woke - from >= kLeastSureNs;
      most_ns = std::max(most_ns, (resent ? received : woke) - from);
    }
    return most_ns;
  }

  // Only a node whose application reads its messages, and says when they came, beats this often.
  [[nodiscard]] bool watches_a_reader() const { return period_ns_ < kLeastSureNs; }

  // An application's reading thread stops too, and then gives the time of its waking for every
  // message that came meanwhile. For one that left at `sent`: the last beat before the stop, if the
  // process had only just woken from one at `read`. Either thread may be the first to run again,
  // and on a busy machine the other can follow much later.
  [[nodiscard]] std::optional<LocalTime> stopped_until(LocalTime sent, LocalTime read) const {
    for (const auto& [stopped, woke] : stops_) {
      const Nanos soon_ns = std::max(gap_ns_, sent < woke ? (woke - stopped) / 8 : 0);
      if (read - stopped > gap_ns_ && read - woke < soon_ns) return stopped;
    }
    if (read - beat_ > gap_ns_) return beat_;
    return std::nullopt;
  }

 private:
  // A timer may be given 30 ms of slack.
  static constexpr Nanos kLeastSureNs = 50 * kMilli;
  static constexpr std::size_t kKeptStops = 16;

  Nanos period_ns_;
  Nanos gap_ns_;
  LocalTime beat_;
  std::vector<Interval> stops_;  // Oldest first.
  std::vector<Interval> told_stops_;
};

}  // namespace lastin
