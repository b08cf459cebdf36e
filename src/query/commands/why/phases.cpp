#include "query/commands/why/phases.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "query/commands/why/generation.h"
#include "query/read/sweep.h"
#include "query/steps/recorded_steps.h"
#include "query/steps/step_source.h"
#include "steps/step_builder.h"

namespace lastin::query {
namespace {

constexpr std::size_t kLongestOfPhase = 10;
constexpr std::uint64_t kStepsAround = 16;
// About 20 ms of reading.
constexpr std::uint64_t kMostGenerationsAround = 200'000;
constexpr std::string_view kOtherBarriersCalls = "collectives on another communicator";

class PhaseReader {
 public:
  explicit PhaseReader(Source generations)
      : generations_(std::move(generations)), settled_(resolve(generations_, {}).settled) {}

  // Gives each generation to `take` too, with the index of its phase. A step that begins or ends
  // inside a generation has only its part of that.
  std::vector<StepPhase> read(const Record& step, const auto& take) {
    const Generation last = step.step.value().last;
    const Nanos start_ns = add_times(step.triggered_ns, -step.duration_ns);
    std::vector<StepPhase> phases;
    std::map<std::size_t, std::size_t> phase_of;
    const auto add = [&](Record record) {
      const Nanos from_ns = std::max(add_times(record.triggered_ns, -record.duration_ns), start_ns);
      const Nanos part_ns = add_times(std::min(record.triggered_ns, step.triggered_ns), -from_ns);
      if (record.generation > last) {
        if (part_ns <= 0) return;
        record.call = Label(step.step_was_found() ? kOtherBarriersCalls : kMarkCall);
      }
      if (part_ns < record.duration_ns) {
        record.duration_ns = std::max<Nanos>(part_ns, 0);
        record.usual_ns.reset();
        if (record.cause && record.cause->excess_ns() > 2 * record.duration_ns)
          record.cause.reset();
      }
      const std::size_t site = site_of(record.call);
      const auto [at, fresh] = phase_of.try_emplace(site, phases.size());
      if (fresh) phases.push_back({site, record.generation});
      ++phases[at->second].runs;
      Nanos& sum_ns = phases[at->second].duration_ns;
      sum_ns = add_times(sum_ns, record.duration_ns);
      take(at->second, record);
    };
    read_saved(settled_.within({step.step->first, last + 2}), add);
    return phases;
  }

  [[nodiscard]] const Label& call(std::size_t site) const { return calls_[site]; }

 private:
  // Neighbouring steps mostly lie in one batch, which is decoded once.
  void read_saved(Span span, const std::function<void(const Record&)>& take) {
    const auto read_batch = [&] {
      const Span part = span.within({batch_.first, batch_.first + batch_.size()});
      if (part.empty()) return;
      batch_.read(part.from - batch_.first, part.end - batch_.first, Detail::without_chains, take);
      span.from = part.end;
    };
    if (span.from >= batch_.first) read_batch();
    generations_.read(span.from, span.end, [&](const Entry& entry) {
      if (entry.kind != EntryKind::batch) return;
      batch_ = decode_entry(entry, Detail::without_chains);
      read_batch();
    });
  }

  std::size_t site_of(const Label& call) {
    const auto [at, fresh] = sites_.try_emplace(call.hash(), calls_.size());
    if (fresh) calls_.push_back(call);
    return at->second;
  }

  Source generations_;
  Span settled_;
  RecordColumns batch_;  // The latest that was read.
  std::map<std::uint64_t, std::size_t> sites_;
  std::vector<Label> calls_;
};

UsualStep usual_around(const Source& steps, Generation step, PhaseReader& reader) {
  const Generation from{raw(step) - std::min(raw(step), kStepsAround / 2)};
  UsualStep usual;
  std::uint64_t generations = 0;
  const Sweep sweep{
      .level = kEntriesOnly, .saved = [&](const Record& record) {
        if (record.generation == step || !record.step || generations > kMostGenerationsAround)
          return;
        usual.learn(reader.read(record, [&](auto&&...) { ++generations; }), record.duration_ns);
      }};
  sweep.run(steps, resolve(steps, {from, from + kStepsAround}).settled);
  return usual;
}

void keep_if_long(Json& longest, const Record& record) {
  const auto shorter = std::ranges::find_if(
      longest, [&](const Json& row) { return row["duration_ns"] < record.duration_ns; });
  if (shorter == longest.end() && longest.size() == kLongestOfPhase) return;
  longest.insert(shorter,
                 Json{{"generation", record.generation},
                      {"duration_ns", record.duration_ns},
                      {"usual_ns", record.usual_ns ? Json(*record.usual_ns) : Json()},
                      {"cause", record.cause ? culprit_json(Culprit::of(*record.cause)) : Json()}});
  if (longest.size() > kLongestOfPhase) longest.erase(kLongestOfPhase);
}

}  // namespace

Json phases(const Source& source, Generation step) {
  if (!source.log.holds_steps()) throw BadInput("only the steps of an MPI program have phases");
  if (const auto later = marked_steps_after(source, step)) return phases(*later, step);
  const Answer answer = why(source, step);
  if (!answer.record.step) {
    throw BadInput(
        fmt::format("step {} is {}: {}", raw(step), word(answer.state), answer.reason.text));
  }
  const Step& own = *answer.record.step;
  PhaseReader reader(generations_of(source, {step, step}).source);
  std::vector<Json> longest;
  const std::vector<StepPhase> all =
      reader.read(answer.record, [&](std::size_t phase, const Record& record) {
        if (phase == longest.size()) longest.push_back(Json::array());
        keep_if_long(longest[phase], record);
      });
  const UsualStep usual = usual_around(source, step, reader);

  Json rows = Json::array();
  for (const StepPhase& phase : all) {
    const Label& call = reader.call(phase.site);
    const auto grown = std::ranges::find(own.grown, call, &Phase::call);
    const bool grew = grown != own.grown.end();
    const bool known = grew || usual.duration_ns();
    const UsualStep::Part part =
        grew ? UsualStep::Part{grown->usual_runs, grown->usual_ns} : usual.part(phase.site);
    rows.push_back({{"call", call.name()},
                    {"first", phase.first},
                    {"runs", phase.runs},
                    {"duration_ns", phase.duration_ns},
                    {"usual_runs", known ? Json(part.runs) : Json()},
                    {"usual_ns", known ? Json(part.duration_ns) : Json()},
                    {"grew", grew},
                    {"longest", std::move(longest[rows.size()])}});
  }
  return {{"barrier", own.barrier.name()},
          {"first", own.first},
          {"last", own.last},
          {"rows", std::move(rows)}};
}

}  // namespace lastin::query
