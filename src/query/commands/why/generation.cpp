#include "query/commands/why/generation.h"

#include <utility>

#include "query/commands/why/step_words.h"
#include "query/live/hang.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/derived_steps.h"
#include "query/steps/recorded_steps.h"

namespace lastin::query {
namespace {

using Buffer = fmt::memory_buffer;

// Each takes the JSON that comes before the value, then the value.
template <class Number>
[[gnu::always_inline]] inline void number(Buffer& out, std::string_view before, Number value) {
  append(out, before);
  append_number(out, value);
}

template <class Number>
[[gnu::always_inline]] inline void number(Buffer& out, std::string_view before,
                                          const std::optional<Number>& value) {
  append(out, before);
  value ? append_number(out, *value) : append(out, "null");
}

[[gnu::always_inline]] inline void text(Buffer& out, std::string_view before,
                                        std::string_view value) {
  append(out, before);
  append_json_text(out, value);
}

[[gnu::always_inline]] inline void optional_text(Buffer& out, std::string_view before,
                                                 std::string_view value) {
  append(out, before);
  value.empty() ? append(out, "null") : append_json_text(out, value);
}

template <class Items, class Each>
void array(Buffer& out, std::string_view before, const Items& items, Each each) {
  append(out, before);
  char separator = '[';
  for (const auto& item : items) {
    out.push_back(std::exchange(separator, ','));
    each(item);
  }
  append(out, items.empty() ? "[]" : "]");
}

void waited_on(Buffer& out, const WaitedOn& arrival) {
  number(out, R"({"node":)", arrival.node);
  text(out, R"(,"op":)", arrival.op.name());
  number(out, R"(,"op_id":)", arrival.op_id);
  number(out, R"(,"precondition":)", arrival.precondition);
  number(out, R"(,"ready_ns":)", arrival.ready_ns);
  number(out, R"(,"held_by":)", arrival.held_by);
  number(out, R"(,"held_ns":)", arrival.held_ns);
  append(out, "}");
}

void cause(Buffer& out, const Cause& found, std::string_view host, bool format_1) {
  text(out, R"({"kind":)", word(found.kind));
  number(out, R"(,"node":)", found.node);
  text(out, R"(,"op":)", found.op.name());
  number(out, R"(,"duration_ns":)", found.duration_ns);
  number(out, R"(,"typical_ns":)", found.typical_ns);
  number(out, R"(,"excess_ns":)", found.excess_ns());
  number(out, R"(,"peer":)", found.peer);
  optional_text(out, R"(,"host":)", host);
  optional_text(out, R"(,"source":)", found.op.source());
  number(out, R"(,"link":)", found.link);
  if (format_1) return append(out, "}");
  number(out, R"(,"op_id":)", found.op_id);
  text(out, R"(,"scope":)", word(found.scope));
  number(out, R"(,"runs":)", found.runs);
  optional_text(out, R"(,"state":)", found.state ? word(*found.state) : "");
  array(out, R"(,"stack":)", found.stack, [&](const Label& frame) {
    text(out, R"({"function":)", frame.name());
    optional_text(out, R"(,"source":)", frame.source());
    append(out, "}");
  });
  if (found.sampled_ns) number(out, R"(,"sampled_ns":)", *found.sampled_ns);
  if (found.file.is_named()) text(out, R"(,"file":)", found.file.path.name());
  append(out, "}");
}

void step(Buffer& out, const Record& record) {
  const Step& found = record.step.value();
  text(out, R"(,"generations":{"barrier":)", found.barrier.name());
  number(out, R"(,"first":)", found.first);
  number(out, R"(,"last":)", found.last);
  append(out, is_slow(record) ? R"(},"slow":true)" : R"(},"slow":false)");
  if (!step_doubt(record).empty()) text(out, R"(,"number_doubt":)", step_doubt(record));
  number(out, R"(,"unexplained_ns":)", unexplained_ns(record));
  array(out, R"(,"phases":)", found.grown, [&](const Phase& phase) {
    text(out, R"({"call":)", phase.call.name());
    number(out, R"(,"runs":)", phase.runs);
    number(out, R"(,"usual_runs":)", phase.usual_runs);
    number(out, R"(,"duration_ns":)", phase.duration_ns);
    number(out, R"(,"usual_ns":)", phase.usual_ns);
    append(out, "}");
  });
}

void stall(Buffer& out, const Stall& part) {
  text(out, R"({"kind":)", word(part.kind));
  number(out, R"(,"node":)", part.node);
  number(out, R"(,"peer":)", part.peer);
  number(out, R"(,"duration_ns":)", part.duration_ns);
  number(out, R"(,"typical_ns":)", part.typical_ns);
  append(out, "}");
}

void link(Buffer& out, const Link& one) {
  number(out, R"({"node":)", one.node);
  text(out, R"(,"op":)", one.op.name());
  number(out, R"(,"op_id":)", one.op_id);
  number(out, R"(,"duration_ns":)", one.duration_ns);
  number(out, R"(,"typical_ns":)", one.typical_ns);
  text(out, R"(,"delayed_by":)", word(one.delayed_by));
  number(out, R"(,"wait_ns":)", one.wait_ns);
  append(out, one.unusual ? R"(,"unusual":true)" : R"(,"unusual":false)");
  if (!one.op.source().empty()) text(out, R"(,"source":)", one.op.source());
  if (one.crossed) {
    text(out, R"(,"crossed":{"barrier":)", one.crossed->barrier.name());
    number(out, R"(,"generation":)", one.crossed->generation);
    append(out, "}");
  }
  if (!one.stalls.empty()) {
    array(out, R"(,"stalls":)", one.stalls, [&](const Stall& part) { stall(out, part); });
  }
  append(out, "}");
}

void chain_end(Buffer& out, std::string_view before, const Chain& chain) {
  append(out, before);
  number(out, R"("continues_in":)", chain.continues_in);
  if (!chain.fold) return append(out, R"(,"fold":null)");
  number(out, R"(,"fold":{"links":)", chain.fold->links);
  number(out, R"(,"total_ns":)", chain.fold->total_ns);
  append(out, "}");
}

void chains(Buffer& out, std::span<const Chain> all) {
  const auto links = [&](const Chain& chain) {
    array(out, "", chain.links, [&](const Link& one) { link(out, one); });
  };
  const Chain none;
  const Chain& first = all.empty() ? none : all.front();
  const auto others = all.subspan(all.empty() ? 0 : 1);
  append(out, R"(,"chain":)");
  links(first);
  chain_end(out, ",", first);
  array(out, R"(,"other_chains":)", others, links);
  array(out, R"(,"other_chain_ends":)", others, [&](const Chain& chain) {
    chain_end(out, "{", chain);
    append(out, "}");
  });
}

Reason why_pending(const Source& source, const Progress& progress, Generation generation) {
  Reason reason = progress.pending_reason();
  if (source.derived && !progress.failure.empty() && source.derived->unfinished() == generation)
    reason = {reason.code, "the run ended in it, unless the loop was over: " + progress.failure};
  if (progress.over && generation < progress.end + progress.pending)
    reason.text += ". One disk has it, and `lastin verify --repair` can give it to a second";
  if (progress.failure.empty() && progress.incomplete.empty() && !progress.silent_ns) return reason;
  if (const Json hang = hang_json(*source.reader, *source.run); !hang.is_null())
    reason.text += ". When last seen the job had " + text_of(hang["summary"]);
  return reason;
}

}  // namespace

std::string_view word(State state) {
  return state == State::saved ? "saved" : state == State::dropped ? "dropped" : "pending";
}

NodeSet last_nodes(const Record& record) {
  NodeSet last = record.ties;
  last.add(record.ready_last);
  if (record.waited_on) last.add(record.waited_on->node);
  return last;
}

void append_nodes(Buffer& out, const NodeSet& nodes, char separator, std::optional<NodeId> lead) {
  bool first = !lead;
  if (lead) append_number(out, *lead);
  for (const NodeSet::Range range : nodes.ranges()) {
    for (std::uint64_t node = range.first; node <= range.last; ++node) {
      if (lead && node == raw(*lead)) continue;
      if (!std::exchange(first, false)) out.push_back(separator);
      append_number(out, node);
    }
  }
}

Answer why(const Source& source, Generation generation) {
  std::optional<Entry> entry = source.entry(generation);
  if (!entry) {
    const Progress progress = source.progress();
    // It may have been saved between the two questions.
    if (generation < progress.end) entry = source.entry(generation);
    if (!entry) {
      if (const auto later = marked_steps_after(source, generation)) return why(*later, generation);
      return {State::pending, why_pending(source, progress, generation), {generation}};
    }
  }
  if (entry->kind == EntryKind::dropped)
    return {State::dropped, Reason::of_drop(entry->bytes), {generation}};
  const std::size_t row = generation - entry->first;
  return {State::saved,
          {},
          std::move(decode_entry(*entry, Detail::with_chains).records(row, row + 1)[0])};
}

std::string why_json(const Source& source, const Answer& answer) {
  const GenerationJson json(source, Detail::with_chains);
  Buffer out;
  if (answer.state == State::saved) {
    json.saved(out, answer.record);
  } else {
    json.unsaved(out, answer.record.generation, answer.state, answer.reason);
  }
  return fmt::to_string(out);
}

GenerationJson::GenerationJson(const Source& source, Detail detail)
    : source_(source), detail_(detail) {
  Buffer out;
  text(out, R"({"run":)", source.run->name);
  text(out, R"(,"barrier":)", source.barrier());
  opening_ = fmt::to_string(out) + R"(,"generation":)";
}

void GenerationJson::saved(Buffer& out, const Record& record) const {
  number(out, opening_, record.generation);
  number(out, R"(,"state":"saved","duration_ns":)", record.duration_ns);
  number(out, R"(,"usual_ns":)", record.usual_ns);
  number(out, R"(,"triggered_ns":)", record.triggered_ns);
  text(out, R"(,"verdict":)", word(record.verdict()));
  append(out, R"(,"last":[)");
  append_nodes(out, last_nodes(record), ',');
  append(out, R"(],"waited_on":)");
  record.waited_on ? waited_on(out, *record.waited_on) : append(out, "null");
  append(out, R"(,"ready_last":[)");
  append_nodes(out, record.ties, ',', record.ready_last);
  number(out, R"(],"error_ns":)", record.error_ns);
  number(out, R"(,"margin_ns":)", record.margin_ns);
  append(out, R"(,"cause":)");
  const auto one_cause = [&](const Cause& found) {
    cause(out, found, source_.host_of(found.node), record.format_1);
  };
  record.cause ? one_cause(*record.cause) : append(out, "null");
  if (!record.format_1) {
    append(out, R"(,"causes":[)");
    std::string_view separator;
    record.each_cause([&](const Cause& found) {
      append(out, std::exchange(separator, ","));
      one_cause(found);
    });
    append(out, "]");
  }
  if (record.unexamined) append(out, R"(,"unexamined":true)");
  if (record.stands_for > 1) number(out, R"(,"stands_for":)", record.stands_for);
  if (!record.call.name().empty()) text(out, R"(,"call":)", record.call.name());
  if (record.step) step(out, record);
  if (detail_ == Detail::with_chains) chains(out, record.chains);
  append(out, "}\n");
}

void GenerationJson::unsaved(Buffer& out, Generation generation, State state,
                             const Reason& reason) const {
  number(out, opening_, generation);
  text(out, R"(,"state":)", word(state));
  text(out, R"(,"reason":)", reason.text);
  text(out, R"(,"reason_code":)", reason.code);
  text(out, R"(,"reason_nodes":)", reason.nodes.to_string());
  append(out, "}\n");
}

}  // namespace lastin::query
