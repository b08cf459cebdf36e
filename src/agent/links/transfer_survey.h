// Measures how a call went on a few hosts. Each samples a few of its ranks, and asks their peers'
// agents for the other ends in one message each. So it takes two round trips, whatever the job's
// size.
#pragma once

#include "agent/links/link_requests.h"
#include "agent/links/link_verdict.h"

namespace lastin::agent {

class TransferSurvey {
 public:
  using Done = std::function<void(LinkEvidence&&)>;

  TransferSurvey(LinkRequests& requests, Ranks& ranks, const RunClock& clock, Placement& placement)
      : requests_(requests),
        ranks_(ranks),
        clock_(clock),
        placement_(placement),
        world_(placement.world()) {}

  // `subject` is a call of that lane at `site`. `done` is called later. The evidence's subject is
  // empty if an end of it is not known.
  void gather(const NearEnd& subject, std::uint16_t lane, std::uint64_t site, Done done);

  // Takes a `series` or a `far_ends`.
  void on_request(const LinkRequests::Request& request, ByteReader& in);

 private:
  struct Sampled {
    bool earlier = false;
    std::vector<NearEnd> calls;
  };

  [[nodiscard]] std::vector<NodeId> hosts_to_ask(const NearEnd& subject) const;
  bool sample_lane(const SeriesQuestion& question, Rank& rank, const LaneHistory& lane,
                   std::vector<Sampled>& samples);
  void answer(const SeriesQuestion& question, std::vector<Sampled> samples,
              std::function<void(SeriesAnswer&&)> done);
  [[nodiscard]] std::optional<FarEnd> far_end(const AwaitedMessage& message);

  LinkRequests& requests_;
  Ranks& ranks_;
  const RunClock& clock_;
  const Placement& placement_;
  const Group& world_;
};

}  // namespace lastin::agent
