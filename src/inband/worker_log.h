// What a node's workers are doing. With several, a slow op that keeps one to itself makes others
// queue, although it hands its worker to none of them and may not have ended. This finds that op.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "blame/log_histogram.h"
#include "clock/time.h"
#include "inband/ring.h"
#include "inband/staged_ring.h"

namespace lastin {

class WorkerLog {
 public:
  static constexpr Nanos kLeastCostNs = 20 * kMicro;

  // Times do not go back.
  void begin(std::size_t worker, KindId kind, const std::optional<Baseline>& baseline,
             LocalTime now);
  // The worker's op, which had been ready since `ready`, has ended. Returns the overdue op that
  // cost it most in the queue, if any did.
  std::optional<Hog> end(std::size_t worker, LocalTime ready, LocalTime ended);
  // What end() looks at, unless there are so many workers that fetching it all would not pay.
  [[nodiscard]] std::span<const std::byte> footprint() const {
    constexpr std::size_t kMostWorkers = 8;
    return std::as_bytes(std::span(workers_).first(std::min(workers_.size(), kMostWorkers)));
  }
  // The kind and the start of each op that has yet to end.
  [[nodiscard]] std::vector<std::pair<KindId, LocalTime>> running() const;

  // A worker that had been free would have taken so many of the ops that have `begun` since, of
  // which some began `beside` its hog.
  static constexpr std::uint64_t places_lost(std::uint64_t begun, std::uint64_t beside,
                                             std::uint64_t workers) {
    const std::uint64_t others = std::max<std::uint64_t>(workers - 1, 1);
    return std::max<std::uint64_t>(
        std::min((begun + workers - 1) / workers, (beside + others - 1) / others), 1);
  }

 private:
  struct Run {
    KindId kind{};
    LocalTime due = LocalTime::never();      // When it would typically end,
    LocalTime overdue = LocalTime::never();  // and from when on it is unusual.
    LocalTime ended = LocalTime::never();
    LocalTime hogged = LocalTime::never();  // When it was first found to be a hog.
  };
  struct Worker {
    Run running;
    Run overran;  // An earlier run that was unusual.
    LocalTime began;
    std::uint64_t turn = 0;  // How many ops had begun before.
  };

  [[nodiscard]] Nanos cost_ns(const Run& run, const Worker& queued, LocalTime ready) const;
  [[nodiscard]] std::uint64_t turns_until(LocalTime time) const;

  HotVector<Worker> workers_;
  StagedRing<LocalTime, 1'024> begins_;  // By turn.
};

}  // namespace lastin
