// What the production readers say about a run.
#pragma once

#include "query/read/source.h"
#include "record/record.h"

namespace lastin::less_evidence {

// One way to name what is read, as a command's arguments do.
struct Question {
  std::string barrier{query::kStep};
  std::string step_at;
  std::string component;

  [[nodiscard]] bool is_of_steps() const { return barrier == query::kStep; }
  [[nodiscard]] query::Source open(Reader& reader) const;
  [[nodiscard]] std::string text() const;
};

// All that can be asked about a whole run.
std::vector<Question> questions_about(Reader& reader, const std::string& step_at);

// The generations or steps that are not pending. One that is dropped has no record.
using Shown = std::map<Generation, std::optional<Record>>;
Shown shown_by(const query::Source& source);

// Times, by a row's rank or op.
using Charges = std::map<std::string, Nanos>;
// By rank and by op. Both throw Unsure where the command's status would be 3.
Charges top_charges(const query::Source& source, query::Range range);
Charges profile_charges(const query::Source& source, query::Range range);

}  // namespace lastin::less_evidence
