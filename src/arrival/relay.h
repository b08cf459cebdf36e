// One node's part in a barrier's way down: it passes each trigger to its children and subscribers,
// and keeps recent outcomes for those who ask or subscribe late.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "arrival/arrival.h"
#include "arrival/judge.h"

namespace lastin {

// How a trigger got here from the arrival that was ready last.
struct Descent {
  struct Earlier {
    Generation generation{};
    OpRef ready_last;
  };

  Nanos elapsed_ns = 0;
  Stalls up;            // These delayed the generation itself,
  Stalls down;          // and these delay whatever waits for it.
  PathSummary summary;  // Up to the arrival, with the outliers of the way up.
  // If it was complete and waited for an earlier generation. All the above is then of that one.
  std::optional<Earlier> held_by;
  Nanos late_ns = 0;  // It would have come so much sooner, had this node subscribed in time.
};

struct Trigger {
  Generation generation{};
  std::string_view outcome;  // An encoded BarrierOutcome.
  LocalTime at;              // When it reached this node.
  Descent descent;           // Empty with profiling off.
};

class Relay {
 public:
  // `judge` is null with profiling off. Keeps at least the last `kept` outcomes.
  Relay(BarrierId id, std::size_t kept, Post& post, Judge* judge);

  // Sends `node` every kept trigger, then each new one.
  void add_listener(NodeId node);
  // Takes a message from after its barrier id. The result points into it.
  Trigger decode(const Envelope& envelope, ByteReader& in);
  // For `busy_ns` of the time since it came, ordinary ops kept this node from reading it.
  void pass_on(const Trigger& trigger, Nanos busy_ns = 0);

  [[nodiscard]] bool has_triggered(Generation generation) const {
    return latest_ && generation <= *latest_;
  }
  [[nodiscard]] std::optional<Generation> latest() const { return latest_; }
  // Empty if it has not triggered, or is no longer kept.
  [[nodiscard]] std::optional<BarrierOutcome> outcome(Generation generation) const;

 private:
  static constexpr std::size_t kPerPage = 64;

  std::string_view compose(Generation generation, std::string_view outcome, const Descent& descent,
                           LocalTime now);

  BarrierId id_;
  std::size_t kept_;
  Post& post_;
  Judge* judge_;
  HotVector<NodeId> listeners_;
  std::optional<Generation> latest_;
  Generation oldest_{};
  std::deque<std::string> full_pages_;
  ByteWriter page_;
  Descent latest_descent_;
  LocalTime latest_at_;
  PathSummary likely_summary_;
  PathSummaryStream upstream_;
  PathSummaryStream downstream_;
};

}  // namespace lastin
