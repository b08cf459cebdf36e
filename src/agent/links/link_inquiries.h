// Tells a walk whether a slow link held up a call whose peers had all posted. Verdicts are kept for
// a while and inquiries have a budget, so a healthy job makes few, however long its messages take.
#pragma once

#include "agent/links/link_trial.h"
#include "agent/links/transfer_survey.h"

namespace lastin::agent {

class LinkInquiries {
 public:
  // A call of this host's.
  struct Suspect {
    NodeId rank{};
    std::uint16_t lane = 0;
    std::uint64_t site = 0;
    std::uint64_t position = 0;
    RunTime to;
    Nanos rest_ns = 0;  // Since it was released.
  };
  using Done = std::function<void(const std::optional<SlowLink>&)>;

  LinkInquiries(Post& post, Ranks& ranks, const RunClock& clock, Placement& placement)
      : ranks_(ranks),
        clock_(clock),
        placement_(placement),
        requests_(post),
        survey_(requests_, ranks, clock, placement),
        trials_(requests_, placement) {}

  // If no other host is to be asked. Then `found` has the answer.
  bool knows(const Suspect& suspect, std::optional<SlowLink>& found);
  // Just after knows() has said no. `done` is called later.
  void ask(const Suspect& suspect, Done done);

  // Takes a Topic::links.
  void on_message(const Envelope& envelope, ByteReader& in);
  [[nodiscard]] bool idle() const { return requests_.idle(); }

 private:
  // Of one rank's call.
  struct Finding {
    RunTime at;
    Nanos rest_ns = 0;
    std::optional<SlowLink> link;
    std::uint32_t acquittals = 0;  // In a row.
    // The first is being inquired into.
    std::vector<std::pair<Suspect, Done>> waiting;
  };

  void conclude(LinkEvidence&& evidence, Finding& finding);
  void begin_trial(const std::set<NodeId>& suspects, RunTime about);

  Ranks& ranks_;
  const RunClock& clock_;
  const Placement& placement_;
  LinkRequests requests_;
  TransferSurvey survey_;
  LinkTrials trials_;
  std::map<std::pair<NodeId, std::uint64_t>, Finding> findings_;
  std::map<std::uint64_t, UsualFlight> usual_;  // By site.
  std::optional<std::pair<NodeId, RunTime>> last_blamed_;
  std::optional<NearEnd> call_;  // That knows() last looked at.
  std::uint32_t pings_left_ = 0;
  std::vector<std::pair<LinkEvidence, Finding*>> on_trial_;
  RunTime trial_due_;
  std::uint32_t vain_trials_ = 0;
  RunTime paid_until_;  // Inquiries are paid for in the run's time.
};

}  // namespace lastin::agent
