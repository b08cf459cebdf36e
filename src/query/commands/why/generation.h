// One generation, and its JSON.
#pragma once

#include <fmt/format.h>

#include "query/read/source.h"
#include "record/batch.h"
#include "record/reason.h"

namespace lastin::query {

enum class State : std::uint8_t { saved, dropped, pending };

std::string_view word(State state);

struct Answer {
  State state = State::pending;
  Reason reason;  // Unless it is saved.
  Record record;  // Only the generation is set unless it is saved.
};

Answer why(const Source& source, Generation generation);

// The node that the barrier waited on, and all that may have been ready last.
NodeSet last_nodes(const Record& record);
// Every node by its number: `lead` first, and the others ascending.
void append_nodes(fmt::memory_buffer& out, const NodeSet& nodes, char separator,
                  std::optional<NodeId> lead = {});

// What `why --json` prints, with its line end. docs/cli.md lists the fields.
std::string why_json(const Source& source, const Answer& answer);

// Appends generations as lines of JSON. It writes them by hand, since building a tree of values
// for each would take ten times as long as reading it.
class GenerationJson {
 public:
  GenerationJson(const Source& source, Detail detail);

  void saved(fmt::memory_buffer& out, const Record& record) const;
  void unsaved(fmt::memory_buffer& out, Generation generation, State state,
               const Reason& reason) const;

 private:
  const Source& source_;
  Detail detail_;
  std::string opening_;
};

}  // namespace lastin::query
