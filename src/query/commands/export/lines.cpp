#include "query/commands/export/lines.h"

#include "query/commands/why/step_words.h"
#include "query/commands/why/why_text.h"
#include "query/read/escape.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

using Buffer = fmt::memory_buffer;

// What a line has left beside its other cells, and the count of further causes.
constexpr std::size_t kCauseColumns = kTerminalColumns - 58;

// Each appends a comma and a cell.
template <class Number>
void number(Buffer& out, Number value) {
  append(out, ",");
  append_number(out, value);
}

void number(Buffer& out, const std::optional<Nanos>& value) {
  append(out, ",");
  if (value) append_number(out, *value);
}

void text(Buffer& out, std::string_view value) {
  append(out, ",");
  append_csv_text(out, value);
}

}  // namespace

void GenerationText::saved(Buffer& out, const Record& record) const {
  if (const std::string_view doubt = step_doubt(record); doubt != told_doubt_) {
    told_doubt_ = doubt;
    if (!doubt.empty()) append(out, printable(number_doubt_text(doubt)) + '\n');
  }
  const auto& cause = record.cause;
  fmt::format_to(
      fmt::appender(out), "{:>10}  {:>8}  {:<7}  {:<12}  {}\n", raw(record.generation),
      time_text(record.duration_ns), word(record.verdict()), nodes_text(last_nodes(record)),
      cause ? last_columns(printable(cause_text(Culprit::of(*cause), node_word_)), kCauseColumns) +
                  (record.other_causes.empty()
                       ? ""
                       : fmt::format(", and {} more", record.other_causes.size()))
      : record.unexamined ? "not examined"
                          : "-");
  if (detail_ == Detail::without_chains) return;
  for (std::size_t chain = 0; chain < record.chains.size(); ++chain) {
    append(out, chain_text(record, chain, Links::all, node_word_));
  }
  append(out, "\n");
}

void GenerationText::unsaved(Buffer& out, Generation generation, State state,
                             const Reason& reason) {
  fmt::format_to(fmt::appender(out), "{:>10}  {:>8}  {}\n", raw(generation), word(state),
                 printable(reason.text));
}

GenerationCsv::GenerationCsv(const Source& source) : source_(source) {
  Buffer out;
  append_csv_text(out, source.run->name);
  text(out, source.barrier());
  opening_ = fmt::to_string(out);
}

void GenerationCsv::saved(Buffer& out, const Record& record) const {
  append(out, opening_);
  number(out, record.generation);
  append(out, ",saved");
  text(out, step_doubt(record));
  number(out, record.triggered_ns);
  number(out, record.duration_ns);
  number(out, record.usual_ns);
  text(out, word(record.verdict()));
  append(out, ",");
  append_nodes(out, last_nodes(record), ' ');
  append(out, ",");
  append_nodes(out, record.ties, ' ', record.ready_last);
  number(out, record.error_ns);
  number(out, record.margin_ns);
  if (record.waited_on) {
    number(out, record.waited_on->node);
    text(out, record.waited_on->op.name());
  } else {
    append(out, ",,");
  }
  if (const auto& cause = record.cause) {
    text(out, word(cause->kind));
    number(out, cause->node);
    text(out, source_.host_of(cause->node));
    text(out, cause->op.name());
    text(out, cause->op.source());
    number(out, cause->duration_ns);
    number(out, cause->typical_ns);
    number(out, cause->excess_ns());
  } else {
    append(out, ",,,,,,,,");
  }
  if (const auto& cause = record.cause; cause && !record.format_1) {
    text(out, word(cause->scope));
    number(out, cause->runs);
    text(out, cause->state ? word(*cause->state) : "");
    text(out, cause->stack.empty() ? "" : cause->stack[0].name());
  } else {
    append(out, ",,,,");
  }
  append(out, record.unexamined ? ",true\n" : ",false\n");
}

void GenerationCsv::unsaved(Buffer& out, Generation generation, State state,
                            const Reason& reason) const {
  append(out, opening_);
  number(out, generation);
  text(out, word(state));
  text(out, reason.text);
  append(out, ",,,,,,,,,,,,,,,,,,,,,,,\n");
}

}  // namespace lastin::query
