// How walks share a survey of many agents. Every sub-communicator has walks of its own, and all of
// them cross the world's collectives. If each asked every agent, that would grow by the square.
#include <bit>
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

// At least three quarters of that time. Members wait from the same release for different lengths,
// which this makes into four for each doubling.
std::pair<RunTime, RunTime> shared_time(RunTime from, RunTime to) {
  const auto fourth_ns =
      static_cast<Nanos>(std::bit_floor(static_cast<std::uint64_t>(to - from)) / 4);
  const Nanos step_ns = std::max<Nanos>(fourth_ns / 8, 1);
  const RunTime start{(from.ns + step_ns - 1) / step_ns * step_ns};
  return {start, start + (to - start) / std::max<Nanos>(fourth_ns, 1) * fourth_ns};
}

}  // namespace

void Surveys::ask(const Question& question, const Stretch& call, Done done) {
  const Question::Awaited& awaited = question.awaited.front();
  const bool wide = question.awaited.size() == 1 && awaited.group != nullptr &&
                    awaited.group->agents.size() >= kLeastAgentsToShare;
  if (question.about == About::peers)
    return wide ? share(question, std::move(done)) : ask_peers(question, std::move(done));
  const bool is_common =
      wide && awaited.action == timeline::Action::collective && awaited.key != kAnyCollective;
  if (is_common && question.about == About::pauses && question.from < question.to)
    return ask_likeliest(question, std::move(done));
  if (!is_common || question.about != About::posts)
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

void Surveys::ask_likeliest(const Question& question, Done done) {
  const auto [from, to] = shared_time(question.from, question.to);
  share(
      {About::likeliest_pauses, question.waiter, from, to, to, question.error_ns, question.awaited},
      [this, question, done = std::move(done)](const Answer& shared) {
        std::vector<NodeId> agents;
        for (const Answer::Pause& pause : shared.pauses) {
          const NodeId agent = placement_.agent_of(pause.rank);
          if (agent != placement_.self() && std::ranges::count(agents, agent) == 0)
            agents.push_back(agent);
        }
        Answer of_rest = shared;
        of_rest.pauses.clear();
        const auto add_rest = [of_rest, done](Answer own) {
          own.add(of_rest);
          done(own);
        };
        agents.empty() ? add_rest(answer(question)) : ask(question, agents, add_rest);
      });
}

void Surveys::share(Question question, Done done) {
  const Question::Awaited& awaited = question.awaited.front();
  const bool of_peers = question.about == About::peers;
  const bool of_pauses = question.about == About::likeliest_pauses;
  const Subject subject = of_peers ? Subject{nullptr, raw(question.waiter), question.from, {}}
                          : of_pauses
                              ? Subject{awaited.group, awaited.key, question.from, question.to}
                              : Subject{awaited.group, awaited.key, {}, {}};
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
  question.about = of_pauses ? About::members_pauses : About::entries;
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
