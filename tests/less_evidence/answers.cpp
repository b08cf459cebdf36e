#include "less_evidence/answers.h"

#include <fmt/format.h>

#include "query/commands/profile/profile.h"
#include "query/read/sweep.h"
#include "query/steps/components.h"
#include "query/steps/step_source.h"

namespace lastin::less_evidence {
namespace {

void add_rows(Charges& charges, const query::Listing<query::Json>& rows, const char* subject,
              const char* time) {
  if (!rows.doubt.empty()) throw Unsure(rows.doubt);
  for (const query::Json& row : rows.items) {
    if (row[subject].is_null() || row[time].is_null()) continue;
    charges[fmt::format("{} of {} {}", time, subject, row[subject].dump())] +=
        row[time].get<Nanos>();
  }
}

}  // namespace

query::Source Question::open(Reader& reader) const {
  if (!step_at.empty()) return query::cut_steps(reader, "model", {step_at}, {});
  return component.empty() ? query::open_barrier(reader, "model", barrier)
                           : query::open_component(reader, "model", component);
}

std::string Question::text() const {
  return barrier + (step_at.empty() ? "" : " --step-at " + step_at) +
         (component.empty() ? "" : " --component " + component);
}

std::vector<Question> questions_about(Reader& reader, const std::string& step_at) {
  std::vector<Question> questions(1);
  if (!step_at.empty()) questions.push_back({.step_at = step_at});
  const RunInfo run = reader.find_run("").info;
  if (const std::vector<Component> all = query::components_of(reader, run); all.size() > 1) {
    for (const Component& one : all) questions.push_back({.component = one.name});
  }
  for (const Progress& barrier : reader.barriers(run.id).whole()) {
    // These are steps too, and numbered as they come.
    if (!barrier.log.info.name.starts_with("lastin_step"))
      questions.push_back({barrier.log.info.name});
  }
  return questions;
}

Shown shown_by(const query::Source& source) {
  Shown shown;
  query::Sweep{.level = query::kEntriesOnly,
               .saved = [&](const Record& record) { shown[record.generation] = record; },
               .dropped =
                   [&](query::Span span, const std::string& /*reason*/) {
                     for (Generation one = span.from; one < span.end; ++one) shown[one];
                   }}
      .run(source, query::resolve(source, {}).settled);
  return shown;
}

Charges top_charges(const query::Source& source, query::Range range) {
  Charges charges;
  for (const auto& [by, subject] : {std::pair(query::By::node, "node"), {query::By::op, "op"}})
    add_rows(charges, query::top({&source, 1}, {by, range, {}, 100}), subject, "lost_ns");
  return charges;
}

Charges profile_charges(const query::Source& source, query::Range range) {
  Charges charges;
  add_rows(charges, query::profile_by_op(source, range), "op", "path_ns");
  add_rows(charges, query::profile(source, query::By::node, range), "node", "work_ns");
  return charges;
}

}  // namespace lastin::less_evidence
