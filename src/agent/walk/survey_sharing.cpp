// How walks share a survey of many agents. Every sub-communicator has walks of its own, and all of
// them cross the world's collectives. If each asked every agent, that would grow by the square.
#include <utility>

#include "agent/walk/survey.h"

namespace lastin::agent {
namespace {

using About = Question::About;

// Fewer are asked in one round of messages.
constexpr std::size_t kLeastAgentsToShare = 18;
constexpr std::size_t kMostShared = 1'024;
// Other members may leave a collective this much later than the one that asks first.
constexpr Nanos kLeavingNs = 250 * kMicro;

// Whether the last entry that a shared survey found is what this waiter's own would find.
bool settles(const Answer::Lead& last, const Question& question, const Stretch& call) {
  const RunTime time = last.cursor.time;
  const RunTime looked_until = time + last.doubt_ns;
  if (last.rank != question.waiter && time > question.followed.limit(last.rank, last.lane))
    return false;
  if (call.synchronised) return call.from <= looked_until;
  return question.to <= looked_until && time <= question.aim + question.error_ns;
}

}  // namespace

void Surveys::ask(const Question& question, const Stretch& call, Done done) {
  const Question::Awaited& awaited = question.awaited.front();
  const bool wide = question.awaited.size() == 1 && awaited.group != nullptr &&
                    awaited.group->agents.size() >= kLeastAgentsToShare;
  if (question.about == About::peers)
    return wide ? share(question, std::move(done)) : ask_peers(question, std::move(done));
  if (!wide || question.about != About::posts || awaited.action != timeline::Action::collective ||
      awaited.key == kAnyCollective)
    return ask(question, others(question), std::move(done));

  const RunTime until = std::min(call.to + kLeavingNs, std::max(call.to, clock_.horizon()));
  share({About::last_entry,
         question.waiter,
         call.from - 1,
         until,
         until,
         question.error_ns,
         {awaited}},
        [this, question, call, done = std::move(done)](const Answer& shared) {
          if (!shared.lead || !settles(*shared.lead, question, call))
            return ask(question, others(question), done);
          Answer own = answer(question);
          own.forgotten = own.forgotten || shared.forgotten;
          if (Answer::Lead last = *shared.lead; last.rank != question.waiter &&
                                                last.cursor.time > question.from &&
                                                !(own.lead && placement_.is_local(last.rank))) {
            last.doubt_ns = std::max<Nanos>(question.to - last.cursor.time, 0);
            own.add(last);
          }
          done(own);
        });
}

void Surveys::share(Question question, Done done) {
  const Question::Awaited& awaited = question.awaited.front();
  const bool of_peers = question.about == About::peers;
  const Subject subject = of_peers ? Subject{nullptr, raw(question.waiter), question.from}
                                   : Subject{awaited.group, awaited.key, {}};
  const auto [place, added] = shared_.try_emplace(subject);
  if (added) place->second = std::make_shared<Shared>();
  const std::shared_ptr<Shared> shared = place->second;
  shared->waiting.push_back(std::move(done));
  if (!added) return deliver(shared);

  subjects_.push_back(subject);
  if (subjects_.size() > kMostShared) {
    shared_.erase(subjects_.front());
    subjects_.pop_front();
  }
  const auto keep = [this, shared](const Answer& answer) {
    shared->answer = answer;
    deliver(shared);
  };
  if (of_peers) return ask_peers(question, keep);
  if (const auto& parent = awaited.group->parent) return ask(question, {&*parent, 1}, keep);
  question.about = About::entries;
  ask(question, others(question), keep);
}

// A walk that goes on may ask again, so answers are queued, and never nest.
void Surveys::deliver(const std::shared_ptr<Shared>& shared) {
  if (!shared->answer) return;
  answered_.push_back(shared);
  if (answered_.size() > 1) return;
  for (; !answered_.empty(); answered_.pop_front()) {
    for (const Done& done : std::exchange(answered_.front()->waiting, {}))
      done(*answered_.front()->answer);
  }
}

}  // namespace lastin::agent
