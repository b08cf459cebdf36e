#include "agent/links/link_inquiries.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

constexpr Nanos kVerdictLifeNs = 250 * kMilli;
constexpr Nanos kBlameLifeNs = kSecond;
// A link that has just turned slow is acquitted for want of evidence at first. Beyond these, each
// acquittal stands twice as long as the last.
constexpr std::uint32_t kBriefAcquittals = 6;
constexpr std::uint32_t kMostAcquittals = kBriefAcquittals + 8;
// An inquiry takes up to a millisecond, over all hosts.
constexpr Nanos kRunNsForInquiry = 20 * kMilli;
constexpr Nanos kRunNsForAcquittal = kSecond;
constexpr Nanos kInquiryCreditNs = 64 * kSecond;
// A trial adds to a slow link's load, so each that is in vain doubles the time to the next.
constexpr std::uint32_t kMostVainTrials = 10;
// Lesser waits leave half of the credit to these.
constexpr Nanos kLongRestNs = 2 * kMilli;

}  // namespace

bool LinkInquiries::knows(const Suspect& suspect, std::optional<SlowLink>& found) {
  found.reset();
  const auto usual = usual_.find(suspect.site);
  if (usual != usual_.end() && suspect.rest_ns <= link_limit_ns(usual->second.flight_ns))
    return true;
  Rank& rank = ranks_.find(suspect.rank);
  call_ = MessageLog(rank, rank.lanes()[suspect.lane], clock_).call_at(suspect.position);
  const auto is_far = [&](const AwaitedMessage& one) { return !placement_.is_local(one.peer); };
  if (!call_ || std::ranges::none_of(call_->messages, is_far)) return true;

  if (const auto known = findings_.find({suspect.rank, suspect.site}); known != findings_.end()) {
    const auto& [at, rest_ns, link, acquittals, waiting] = known->second;
    const Nanos age_ns = std::abs(suspect.to - at);
    const bool alike = suspect.rest_ns <= 2 * rest_ns;
    if (link && alike && age_ns <= kVerdictLifeNs &&
        std::ranges::count(call_->messages, link->peer, &AwaitedMessage::peer) > 0) {
      if (suspect.rest_ns <= link_limit_ns(link->usual_ns)) return true;
      if (4 * suspect.rest_ns >= rest_ns) return found = link, true;
    }
    if (alike && acquittals >= kBriefAcquittals &&
        age_ns <= kVerdictLifeNs << (acquittals - kBriefAcquittals)) {
      return true;
    }
    if (!waiting.empty()) return false;
  }
  const Nanos credit_ns = kInquiryCreditNs / (suspect.rest_ns >= kLongRestNs ? 1 : 2);
  return paid_until_ - clock_.horizon() > credit_ns;
}

void LinkInquiries::ask(const Suspect& suspect, Done done) {
  Finding& finding = findings_[{suspect.rank, suspect.site}];
  finding.waiting.emplace_back(suspect, std::move(done));
  if (finding.waiting.size() > 1) return;
  paid_until_ = std::max(paid_until_, clock_.horizon()) + kRunNsForAcquittal;
  survey_.gather(
      call_.value(), suspect.lane, suspect.site,
      [this, &finding](LinkEvidence&& evidence) { conclude(std::move(evidence), finding); });
}

void LinkInquiries::on_message(const Envelope& envelope, ByteReader& in) {
  const std::optional<LinkRequests::Request> request = requests_.take(envelope, in);
  if (!request) return;
  request->kind >= LinkRequests::Kind::trial ? trials_.on_request(*request, in)
                                             : survey_.on_request(*request, in);
}

void LinkInquiries::begin_trial(const std::set<NodeId>& suspects, RunTime about) {
  trials_.run(suspects, [this, about](std::optional<NodeId> slow) {
    if (slow) last_blamed_ = {*slow, about};
    vain_trials_ = slow ? 0 : std::min(vain_trials_ + 1, kMostVainTrials);
    trial_due_ = clock_.horizon() + (kVerdictLifeNs << vain_trials_) / 2;
    for (auto& [evidence, finding] : std::exchange(on_trial_, {}))
      conclude(std::move(evidence), *finding);
  });
}

void LinkInquiries::conclude(LinkEvidence&& evidence, Finding& finding) {
  const Suspect first = finding.waiting.front().first;
  if (usual_.contains(first.site)) evidence.remembered = usual_[first.site];
  if (last_blamed_ && std::abs(first.to - last_blamed_->second) <= kBlameLifeNs)
    evidence.lately_slow = last_blamed_->first;
  const auto [usual, speed, suspects, link] = judge_link(evidence, placement_);
  if (trials_.can_try(suspects) && (!on_trial_.empty() || clock_.horizon() >= trial_due_)) {
    if (on_trial_.empty()) begin_trial(suspects, first.to);
    return void(on_trial_.emplace_back(std::move(evidence), &finding));
  }
  auto waiting = std::exchange(finding.waiting, {});
  const bool slow = speed == LinkVerdict::Speed::slow;
  if (usual) usual_[first.site] = *usual;
  if (slow) paid_until_ = paid_until_ - (kRunNsForAcquittal - kRunNsForInquiry);
  if (link && link->at_fault != SlowLink::End::either) {
    const NodeId rank = link->at_fault == SlowLink::End::peer ? link->peer : first.rank;
    last_blamed_ = {placement_.agent_of(rank), first.to};
  }
  const std::uint32_t before = first.rest_ns <= 2 * finding.rest_ns ? finding.acquittals : 0;
  const std::uint32_t acquittals = std::min(before + (speed == LinkVerdict::Speed::usual ? 3 : 1),
                                            slow ? kBriefAcquittals : kMostAcquittals);
  finding = {first.to, first.rest_ns, link, link ? 0 : acquittals};

  waiting.front().second(link);
  for (auto& [suspect, done] : std::span(waiting).subspan(1)) {
    std::optional<SlowLink> found;
    knows(suspect, found) ? done(found) : ask(suspect, std::move(done));
  }
}

}  // namespace lastin::agent
