// Nodes' clocks cannot be compared, so everything is laid out on the root's: a chain is drawn
// backwards from its trigger, by the lengths of its links and waits.
#include "query/commands/export/perfetto.h"

#include <map>
#include <utility>

#include "query/commands/why/generation.h"
#include "query/read/escape.h"
#include "query/read/output.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

std::string quote(std::string_view text) {
  fmt::memory_buffer out;
  append_json_text(out, text);
  return fmt::to_string(out);
}

// The format counts microseconds. Perfetto multiplies them as doubles and cuts the fraction off,
// which without the quarter of a nanosecond would make slices that touch overlap.
std::string micros(Nanos ns) { return fmt::format("{}.{:03}25", ns / kMicro, ns % kMicro); }

std::string or_null(const std::optional<Nanos>& ns) { return ns ? std::to_string(*ns) : "null"; }

// A node is a process with a thread for each lane, and so are the barrier and its triggers.
struct Slice {
  std::uint64_t process = 0;
  std::uint64_t thread = 0;
  Nanos start_ns = 0;
  Nanos length_ns = 0;
};

// Where a chain ends.
struct ChainEnd {
  Nanos arrived_ns = 0;
  Nanos triggered_ns = 0;

  static ChainEnd of(const Record& record) {
    const bool stalled_in_tree =
        record.cause && !record.cause->link && record.cause->kind != CauseKind::op;
    return {record.triggered_ns - (stalled_in_tree ? record.cause->duration_ns : 0),
            record.triggered_ns};
  }
};

using StepChainEnds = std::map<Generation, ChainEnd>;

const Link* arrival_of(const Record& record) {
  return record.chains.empty() || record.chains[0].links.empty() ? nullptr
                                                                 : record.chains[0].links.data();
}

// A step's chain is that of the longest of its generations with the same arrival. A step has no end
// here if that one was dropped.
StepChainEnds find_chain_ends(const Source& steps, Span settled) {
  struct Wanted {
    Generation step;
    Generation first;
    Link arrival;
    std::pair<bool, Nanos> best{false, -1};
  };
  std::map<Generation, Wanted> by_last;
  Sweep sweep{.level = kEntriesOnly, .detail = Detail::with_chains};
  sweep.saved = [&](const Record& record) {
    if (const Link* arrival = arrival_of(record); arrival != nullptr && record.step)
      by_last.insert({record.step->last, {record.generation, record.step->first, *arrival}});
  };
  sweep.run(steps, settled);
  StepChainEnds ends;
  if (by_last.empty()) return ends;
  sweep.saved = [&](const Record& record) {
    const auto found = by_last.lower_bound(record.generation);
    const Link* arrival = arrival_of(record);
    if (found == by_last.end() || arrival == nullptr) return;
    Wanted& wanted = found->second;
    const std::pair fit(*arrival == wanted.arrival, record.duration_ns);
    if (record.generation < wanted.first || arrival->node != wanted.arrival.node ||
        arrival->op != wanted.arrival.op || fit <= wanted.best)
      return;
    wanted.best = fit;
    ends[wanted.step] = ChainEnd::of(record);
  };
  const auto [generations, range] = generations_of(steps, {settled.from, settled.last()});
  sweep.run(generations, resolve(generations, range).settled);
  return ends;
}

class Trace {
 public:
  Trace(const Source& source, StepChainEnds ends, const Write& write)
      : source_(source), ends_(std::move(ends)), out_(write) {
    append(out_.buffer(), R"({"displayTimeUnit":"ns","traceEvents":[)");
    name_process(kBarrierProcess, "barrier " + source.barrier());
    name_process(kTriggerProcess, "triggers");
  }

  void saved(const Record& record) {
    const auto& cause = record.cause;
    slice(kBarrierProcess, record.triggered_ns - record.duration_ns, record.duration_ns,
          fmt::format("{} {}", source_.barrier(), raw(record.generation)), "generation",
          fmt::format(
              R"("generation":{},"usual_ns":{},"verdict":"{}","last":"{}","cause":{})",
              raw(record.generation), or_null(record.usual_ns), word(record.verdict()),
              nodes_text(last_nodes(record)),
              cause ? quote(cause_text(Culprit::of(*cause), node_word(*source_.run))) : "null"));
    if (const auto end = ends_.find(record.generation); end != ends_.end()) {
      chain(record, end->second);
    } else if (!record.step && !record.chains.empty()) {
      chain(record, ChainEnd::of(record));
    }
    now_ns_ = std::max<Nanos>(record.triggered_ns, 0);
  }

  void dropped(Span span, const std::string& reason) {
    event(R"({{"ph":"i","s":"g","pid":{},"ts":{},"name":"dropped {}-{}","args":{{"reason":{}}}}})",
          kBarrierProcess, micros(now_ns_), raw(span.from), raw(span.last()), quote(reason));
  }

  void finish() {
    append(out_.buffer(), "\n]}\n");
    out_.flush();
  }

 private:
  static constexpr std::uint64_t kBarrierProcess = 1;
  static constexpr std::uint64_t kTriggerProcess = 2;
  static constexpr std::uint64_t kFirstNodeProcess = 3;

  struct Lane {
    std::uint64_t thread;
    Nanos free_ns;
  };

  template <class... Values>
  void event(fmt::format_string<Values...> format, Values&&... values) {
    fmt::memory_buffer& out = out_.buffer();
    append(out, std::exchange(separator_, ",\n"));
    fmt::format_to(fmt::appender(out), format, std::forward<Values>(values)...);
  }

  void name_process(std::uint64_t process, std::string_view name) {
    event(R"({{"ph":"M","pid":{},"name":"process_name","args":{{"name":{}}}}})", process,
          quote(name));
  }

  // Perfetto discards slices that overlap on one thread, so each goes into a lane that is free.
  Slice slice(std::uint64_t process, Nanos start_ns, Nanos length_ns, std::string_view name,
              std::string_view category, std::string_view arguments) {
    Slice placed{process, 0, std::max<Nanos>(start_ns, 0), std::max<Nanos>(length_ns, 1)};
    std::vector<Lane>& lanes = lanes_[process];
    auto lane =
        std::ranges::find_if(lanes, [&](const Lane& l) { return l.free_ns <= placed.start_ns; });
    if (lane == lanes.end()) {
      lane = lanes.insert(lane, {next_thread_++, 0});
      event(R"({{"ph":"M","pid":{},"tid":{},"name":"thread_name","args":{{"name":"{}"}}}})",
            process, lane->thread, process == kBarrierProcess ? "generations" : "critical path");
    }
    lane->free_ns = add_times(placed.start_ns, placed.length_ns);
    placed.thread = lane->thread;
    event(R"({{"ph":"X","pid":{},"tid":{},"ts":{},"dur":{},"name":{},"cat":"{}","args":{{{}}}}})",
          process, placed.thread, micros(placed.start_ns), micros(placed.length_ns), quote(name),
          category, arguments);
    return placed;
  }

  // An arrow's ends bind to the slices that enclose them.
  void arrow(const Slice& from, const Slice& to, std::string_view name) {
    const auto end = [&](std::string_view phase, const Slice& at) {
      event(R"({{"ph":{},"id":{},"pid":{},"tid":{},"ts":{},"name":"{}","cat":"chain"}})", phase,
            next_arrow_, at.process, at.thread, micros(at.start_ns + at.length_ns / 2), name);
    };
    end(R"("s")", from);
    end(R"("f","bp":"e")", to);
    ++next_arrow_;
  }

  Slice op(const Record& record, std::size_t index, Nanos start_ns) {
    const Link& link = record.chains.front().links[index];
    const std::uint64_t process = kFirstNodeProcess + raw(link.node);
    if (!lanes_.contains(process)) {
      name_process(process, fmt::format("{} {} {}", node_word(*source_.run), raw(link.node),
                                        source_.host_of(link.node)));
    }
    bool is_cause = false;
    record.each_cause([&](const Cause& cause) {
      is_cause = is_cause || (cause.kind == CauseKind::op && cause.link == index);
    });
    return slice(
        process, start_ns, link.duration_ns, link.op.name(), is_cause ? "cause" : "op",
        fmt::format(R"("generation":{},"op_id":{},"typical_ns":{},"delayed_by":"{}",)"
                    R"("wait_ns":{},"source":{},"cause":{})",
                    raw(record.generation), raw(link.op_id), or_null(link.typical_ns),
                    word(link.delayed_by), link.wait_ns, quote(link.op.source()), is_cause));
  }

  void chain(const Record& record, ChainEnd end) {
    const std::vector<Link>& links = record.chains.front().links;
    Nanos time_ns = end.arrived_ns;
    std::vector<Nanos> starts_ns;
    for (const Link& link : links) {
      starts_ns.push_back(time_ns - link.duration_ns);
      time_ns = starts_ns.back() - link.wait_ns;
      if (link.delayed_by == DelayedBy::folded) break;  // The times of older links are unknown.
    }
    std::optional<Slice> earlier;
    for (std::size_t index = starts_ns.size(); index-- > 0;) {
      const Slice placed = op(record, index, starts_ns[index]);
      if (earlier) arrow(*earlier, placed, word(links[index].delayed_by));
      earlier = placed;
    }
    if (earlier) {
      arrow(*earlier, slice(kTriggerProcess, end.triggered_ns, 1, "trigger", "trigger", ""),
            "arrival");
    }
  }

  const Source& source_;
  StepChainEnds ends_;
  Output out_;
  std::string_view separator_ = "\n";
  std::map<std::uint64_t, std::vector<Lane>> lanes_;
  // Above every process, since Perfetto takes a thread with its process's number for the main one.
  std::uint64_t next_thread_ = kFirstNodeProcess + kMaxNodes;
  std::uint64_t next_arrow_ = 1;
  Nanos now_ns_ = 0;
};

}  // namespace

void export_perfetto(const Source& source, Range range, const Write& write) {
  const Window window = resolve(source, range);
  // Marked steps may skip millions of numbers.
  const bool few_steps = source.log.holds_steps() && window.progress.saved <= kMaxTraceGenerations;
  if (window.settled.size() > kMaxTraceGenerations && !few_steps) {
    throw BadInput(fmt::format("a trace holds at most {} generations, not {}; give a shorter range",
                               kMaxTraceGenerations, window.settled.size()));
  }
  Trace trace(source,
              source.log.holds_steps() ? find_chain_ends(source, window.settled) : StepChainEnds(),
              write);
  const Sweep sweep{.level = kEntriesOnly,
                    .detail = Detail::with_chains,
                    .saved = [&](const Record& record) { trace.saved(record); },
                    .dropped = [&](Span span, const auto& reason) { trace.dropped(span, reason); }};
  sweep.run(source, window.settled);
  trace.finish();
  if (!window.doubt.empty()) throw Unsure(window.doubt);
}

}  // namespace lastin::query
