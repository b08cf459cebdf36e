// What a collector has heard from the processes of each run since it started. One thread.
#pragma once

#include <map>

#include "clock/time.h"
#include "store/log/protocol.h"

namespace lastin {

// As long as nodes wait for each other by default, so a cut that the run outlives is no silence.
inline constexpr Nanos kLongSilence = 120 * kSecond;

class SignsOfLife {
 public:
  using Runs = std::map<RunId, RunFacts>;

  explicit SignsOfLife(LocalTime now) : started_at_(now) {}

  void hear(const Heartbeat& heartbeat, LocalTime now);
  // Forgets all of old heartbeats but when each run without a note had its last.
  void expire(const Runs& runs, LocalTime now);
  // Each node's latest heartbeat. A run with neither that nor a note has an empty one of kLauncher,
  // as old as its silence, if this collector has ever heard it.
  [[nodiscard]] std::vector<HeardHeartbeat> latest(LocalTime now) const;
  // The like for each run without a note, heard or not, that has been silent for kLongSilence.
  [[nodiscard]] std::vector<HeardHeartbeat> long_silences(const Runs& runs, LocalTime now) const;

 private:
  LocalTime started_at_;
  std::map<std::pair<RunId, NodeId>, std::pair<Heartbeat, LocalTime>> heartbeats_;
  std::map<RunId, LocalTime> heard_at_;
};

}  // namespace lastin
