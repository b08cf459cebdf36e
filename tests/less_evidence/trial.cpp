#include "less_evidence/trial.h"

#include <fmt/format.h>

#include "less_evidence/comparison.h"
#include "query/steps/step_cache.h"
#include "sim/random.h"

namespace lastin::less_evidence {
namespace {

bool loses_nothing(Fault fault) { return fault <= Fault::outage; }

// Where the first host writes a log, it writes those of facts and totals too.
void cut_off_some(MemoryStore& store, sim::Random& random, SimTime time) {
  const bool first_host = random.up_to(2) == 0;
  for (MemoryStore::TimedLog& log : store.logs) {
    if (log.log.holds_pieces() || log.log.info.name.starts_with("lastin_step")
            ? first_host
            : random.up_to(1) == 0) {
      log.keep_until(time);
    }
  }
}

// Those of a run that has broken off may say that they are not final.
void erase_doubted(Shown& shown) {
  std::erase_if(shown, [](const auto& one) {
    return one.second && one.second->call.source().find("lastin recover") != std::string::npos;
  });
}

}  // namespace

Trial::Trial(std::uint64_t seed)
    : seed_(seed),
      job_(seed),
      store_(MemoryStore::of(job_.scenario, {.spills = true}, job_.may_mark)),
      reader_(store_.reader()) {
  for (const Question& question : questions_about(*reader_, job_.step_at)) {
    try {
      const query::Source source = question.open(*reader_);
      calm_.push_back({question, source, shown_by(source)});
    } catch (const NotFound&) {
      continue;  // It has no such steps.
    }
  }
}

MemoryStore Trial::after(Fault fault) const {
  sim::Random random = sim::Random(seed_).fork(kFaultNames.at(raw(fault)));
  const Nanos length_ns = store_.end - SimTime{};
  const SimTime from{length_ns / 20 + random.up_to(length_ns * 9 / 10)};
  const SimTime to = from + kSecond + random.up_to(7 * kSecond);
  MemoryStore store = store_;
  mpi_sim::Scenario scenario = job_.scenario;
  const NodeId agent = scenario.agent(random.up_to(scenario.hosts() - 1));
  mpi_sim::JobOptions options{.spills = true};
  switch (fault) {
    case Fault::prefix:
    case Fault::killed:
      for (MemoryStore::TimedLog& log : store.logs)
        log.keep_until(from - random.up_to(kSecond / 2));
      store.run.note = fault == Fault::killed ? std::optional(std::string(kKilled)) : std::nullopt;
      return store;
    case Fault::undelivered:
      cut_off_some(store, random, from);
      return store;
    case Fault::outage:
      while (store.down.size() < 2) store.down.insert(Slot(random.up_to(kCollectors - 1)));
      return store;
    case Fault::full_buffer:
      store.drop_between(from, to);
      return store;
    case Fault::terminated:
      // A program that never gets to its first mark has its set-up loop for steps.
      scenario.sigterm =
          job_.shape != Shape::set_up_loop ? from : store_.end - random.up_to(kSecond);
      break;
    case Fault::restart:
      options.kills = {{agent, from, static_cast<std::uint32_t>(random.up_to(20))}};
      break;
    case Fault::silent_peer:
    case Fault::pause:
      options.spills = random.up_to(1) == 0;
      scenario.conditions.faults = {
          {fault == Fault::pause ? sim::FaultKind::pause : sim::FaultKind::cut,
           agent,
           {},
           from,
           to}};
      break;
  }
  return MemoryStore::of(scenario, options, job_.may_mark);
}

void Trial::compare(Fault fault, const CalmAnswer& calm, Reader& reader,
                    std::map<Answer, Outcome>& outcomes) const {
  const auto note = [&](Answer answer, std::size_t compared, const std::string& breach) {
    outcomes[answer].compared += compared;
    if (!breach.empty()) outcomes[answer].breaches.push_back(calm.question.text() + ": " + breach);
  };
  const Answer listed = calm.question.is_of_steps() ? Answer::steps : Answer::generations;
  try {
    const query::Source source = calm.question.open(reader);
    Shown shown = shown_by(source);
    const std::size_t all = shown.size();
    if (fault == Fault::killed) erase_doubted(shown);
    // A named call's steps keep their numbers and times, but not the barrier that explains them.
    const bool final = loses_nothing(fault) && (!source.was_chosen() || fault == Fault::outage);
    note(listed, shown.size(), (final ? first_change : first_other_time)(calm.shown, shown));
    if (fault == Fault::restart) note(Answer::losses, all, first_loss(calm.shown, shown));
    note(Answer::causes, shown.size(), first_other_cause(calm.shown, shown));
    if (listed != Answer::steps || shown.size() < 2 || shown.size() < all) return;
    const query::Range range{{}, std::min(shown.rbegin()->first, calm.shown.rbegin()->first)};
    const Nanos elapsed_ns = store_.end - SimTime{};
    for (const auto& [answer, charges_of] :
         {std::pair(Answer::top, &top_charges), {Answer::profile, &profile_charges}}) {
      const Charges charges = charges_of(source, range);
      note(answer, charges.size(),
           first_growth(charges_of(calm.source, range), charges, elapsed_ns));
    }
  } catch (const Unsure& error) {
    // Status 3 is for an outage, and for a named call's steps if they cannot be told.
    if (fault != Fault::outage && (fault == Fault::prefix || calm.question.step_at.empty()))
      note(listed, 0, error.what());
  } catch (const NotFound& error) {
    // An agent's absence changes no barrier's name, but one that outlasts the job may hide marks.
    if (fault == Fault::outage || fault == Fault::restart ||
        (fault > Fault::restart && listed == Answer::generations))
      note(listed, 0, error.what());
  }
}

void Trial::compare_cached(const CalmAnswer& calm, Outcome& outcome) const {
  const auto read = [&] {
    const query::Source source = calm.question.open(*reader_);
    return std::pair(top_charges(source, {}), shown_by(source));
  };
  const auto warm = read();
  query::StepCache::forget(store_.run.info.id);
  const auto cold = read();
  outcome.compared += cold.second.size();
  if (warm == cold) return;
  outcome.breaches.push_back(fmt::format(
      "{}: with a warm cache, {}", calm.question.text(),
      warm.first != cold.first ? "`top` differs" : first_change(cold.second, warm.second)));
}

std::map<Answer, Trial::Outcome> Trial::run(Fault fault) {
  std::map<Answer, Outcome> outcomes;
  MemoryStore store = after(fault);
  // Another history of the run is another run.
  if (!loses_nothing(fault)) store.rename("model", RunId{raw(store.run.info.id) | 1ULL << 62});
  const std::unique_ptr<Reader> reader = store.reader();
  for (const CalmAnswer& calm : calm_) {
    query::StepCache::forget(store.run.info.id);
    compare(fault, calm, *reader, outcomes);
    if (!loses_nothing(fault) || !calm.question.is_of_steps()) continue;
    try {
      query::StepCache::forget(store.run.info.id);
      top_charges(calm.question.open(*reader), {});
    } catch (const Unsure&) {
    } catch (const NotFound&) {
    }
    compare_cached(calm, outcomes[Answer::cache]);
  }
  return outcomes;
}

}  // namespace lastin::less_evidence
