// The lines of `list` as text and as CSV. GenerationJson is their like for JSON.
#pragma once

#include "query/commands/why/generation.h"

namespace lastin::query {

class GenerationText {
 public:
  static constexpr std::string_view kHeading =
      "generation      took  verdict  last          cause\n";

  GenerationText(Detail detail, std::string_view node_word)
      : detail_(detail), node_word_(node_word) {}

  void saved(fmt::memory_buffer& out, const Record& record) const;
  static void unsaved(fmt::memory_buffer& out, Generation generation, State state,
                      const Reason& reason);

 private:
  Detail detail_;
  std::string_view node_word_;
  mutable std::string told_doubt_;  // Of the row before.
};

// Lists of nodes are separated by spaces, since a spreadsheet takes "1-3" for a date.
class GenerationCsv {
 public:
  static constexpr std::string_view kHeading =
      "run,barrier,generation,state,reason,triggered_ns,duration_ns,usual_ns,verdict,last,"
      "ready_last,error_ns,margin_ns,waited_on_node,waited_on_op,cause_kind,cause_node,cause_host,"
      "cause_op,cause_source,cause_duration_ns,cause_typical_ns,cause_excess_ns,cause_scope,"
      "cause_runs,cause_state,cause_function,unexamined\n";

  explicit GenerationCsv(const Source& source);

  void saved(fmt::memory_buffer& out, const Record& record) const;
  void unsaved(fmt::memory_buffer& out, Generation generation, State state,
               const Reason& reason) const;

 private:
  const Source& source_;
  std::string opening_;
};

}  // namespace lastin::query
