#include "query/commands/why/explain.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/link_kind.h"
#include "query/commands/why/step_words.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/routines/step_routine.h"
#include "query/steps/components.h"
#include "query/steps/message_loop.h"
#include "query/steps/recorded_steps.h"
#include "query/steps/step_count.h"
#include "query/steps/step_source.h"
#include "steps/usual_step.h"

namespace lastin::query {
namespace {

constexpr std::size_t kShownWhole = 20;
constexpr std::size_t kShownAtEachEnd = 3;
constexpr std::size_t kShownForExcess = 8;
constexpr Nanos kShownPart = 5;
constexpr std::size_t kShownFrames = 4;
constexpr std::size_t kShownOtherCauses = 5;
constexpr std::string_view kUsualNotKnown =
    "No cause stands out, but how long it should take was not known yet.";

std::string headline(const Source& source, const Answer& answer) {
  const Record& record = answer.record;
  const std::string subject =
      source.barrier() == kStep
          ? fmt::format("Step {}", raw(record.generation))
          : fmt::format("{} {} of {}", source.reads_as_steps() ? "Step" : "Generation",
                        raw(record.generation), source.barrier());
  if (answer.state == State::dropped) {
    return fmt::format("{} happened, but its record was dropped: {}.", subject, answer.reason.text);
  }
  if (answer.state == State::pending && source.log.holds_steps()) {
    return fmt::format(
        "{} is pending: {}. With the same flags, `lastin why {} {}` says what was taken for a "
        "step.",
        subject, answer.reason.text, source.barrier(), raw(source.log.info.first));
  }
  if (answer.state == State::pending)
    return fmt::format("{} is pending: {}.", subject, answer.reason.text);
  const std::string took = fmt::format("{} took {}", subject, time_text(record.duration_ns));
  if (record.step ? record.triggered_ns == record.duration_ns
                  : record.generation == source.log.info.first)
    return took + ", counted from the run's start.";
  if (!record.usual_ns) return took + ".";
  const Nanos extra_ns = record.duration_ns - *record.usual_ns;
  if (std::abs(extra_ns) <= *record.usual_ns / 50) return took + ", about as long as usual.";
  return fmt::format("{}, {} {} than usual.", took, time_text(std::abs(extra_ns)),
                     extra_ns > 0 ? "more" : "less");
}

// What is usual follows a slow change, so a later step is held against this one.
std::optional<Record> early_step(const Source& source, Generation later) {
  constexpr std::uint64_t kWarmUpSteps = 64;
  const Generation from = source.log.info.first + kWarmUpSteps;
  if (later < from + kWarmUpSteps) return std::nullopt;
  return nearest_saved(source, {from, later}, Direction::forward);
}

std::string drift_text(const Source& source, const Record& record) {
  // A communicator's generations are not alike. Format 1 tells of MPI only by the missing tree.
  const bool collective = record.format_1 ? !record.waited_on : source.run->mpi && !record.step;
  if (!record.usual_ns || collective) return "";
  const std::optional<Record> early = early_step(source, record.generation);
  Nanos early_ns = early ? early->usual_ns.value_or(0) : 0;
  // Long and short steps that take turns each have their own.
  if (early && early->step) {
    const Span cycle{early->generation, early->generation + UsualStep::kLongestCycle};
    Sweep{.level = kEntriesOnly,
          .saved =
              [&](const Record& one) { early_ns = std::max(early_ns, one.usual_ns.value_or(0)); }}
        .run(source, cycle.within({cycle.from, record.generation}));
  }
  if (early_ns <= 0 || *record.usual_ns - early_ns < early_ns / 8) return "";
  return fmt::format(" But the usual has grown from {} early in the run to {}: see `top --by op`.",
                     time_text(early_ns), time_text(*record.usual_ns));
}

// ", in OP", if the record tells which op of the node arrived.
std::string in_op(const Record& record, NodeId node) {
  std::string_view op;
  for (const Chain& chain : record.chains) {
    if (!chain.links.empty() && chain.links.front().node == node)
      op = chain.links.front().op.name();
  }
  if (record.waited_on && record.waited_on->node == node) op = record.waited_on->op.name();
  return op.empty() ? "" : fmt::format(", in {}", op);
}

std::string who_was_last(const Record& record, std::string_view noun) {
  const NodeId best = record.ready_last;
  const auto named = [&](NodeId node) { return fmt::format("{} {}", noun, raw(node)); };
  NodeSet ready = record.ties;
  ready.add(best);
  const std::string lead = record.margin_ns && *record.margin_ns > 0
                               ? fmt::format(", {} after any other", time_text(*record.margin_ns))
                               : "";
  if (record.verdict() == Verdict::clear) {
    return fmt::format("{} was last{}{}.", capitalised(named(best)), in_op(record, best), lead);
  }
  if (record.verdict() == Verdict::transit) {
    const NodeId waited = record.waited_on->node;
    const std::string who =
        record.ties.empty()
            ? fmt::format("{} was ready last{}", capitalised(named(best)), in_op(record, best))
            : fmt::format("One of {}s {} was ready last, most likely {}{}", noun, nodes_text(ready),
                          named(best), in_op(record, best));
    return fmt::format(
        "{}, but the barrier waited on {}{}: that was ready earlier, and its message took "
        "longer to get through.",
        who, named(waited), in_op(record, waited));
  }
  return fmt::format(
      "{} ({}) tied for last: they were ready too close together to be told apart. The likeliest "
      "is {}{}, whose time is known to within {}.{}",
      count_text(ready.size(), noun), nodes_text(ready), named(best), in_op(record, best),
      time_text(record.error_ns),
      record.waited_on ? fmt::format(" The message that completed the barrier was {}'s.",
                                     named(record.waited_on->node))
                       : "");
}

std::string op_on_node(const Link& link, std::string_view noun) {
  return fmt::format("{} on {} {}", link.op.name(), noun, raw(link.node));
}

std::string with_source(const Label& label) {
  if (label.source().empty()) return std::string(label.name());
  return fmt::format("{} ({})", label.name(), label.source());
}

// How a delay at links[index] reached the arrival at links[0].
std::string way_to_arrival(const std::vector<Link>& links, std::size_t index,
                           std::string_view noun) {
  const auto crossed = [&](DelayedBy kind) {
    return static_cast<std::uint64_t>(
        std::count_if(links.begin(), links.begin() + static_cast<std::ptrdiff_t>(index),
                      [&](const Link& link) { return link.delayed_by == kind; }));
  };
  if (index == 0) return "";
  const std::string arrival = op_on_node(links.front(), noun);
  if (crossed(DelayedBy::folded) > 0) {
    return fmt::format(" It lies far back on the path that led to {}.", arrival);
  }
  if (index == 1) {
    switch (links.front().delayed_by) {
      case DelayedBy::message:
        return fmt::format(" Then {} waited for its message.", arrival);
      case DelayedBy::worker:
        return fmt::format(" It held the worker that {} queued for.", arrival);
      case DelayedBy::barrier:
        return fmt::format(" Then {} waited for it at another barrier.", arrival);
      default:
        return fmt::format(" Then {} had to wait for it.", arrival);
    }
  }
  if (crossed(DelayedBy::message) == index) {
    return fmt::format(" The delay reached {} through {}.", arrival, count_text(index, "message"));
  }
  std::vector<std::string> parts;
  for (const DelayedBy kind : {DelayedBy::message, DelayedBy::barrier}) {
    if (crossed(kind) > 0) parts.push_back(count_text(crossed(kind), word(kind)));
  }
  return fmt::format(" The delay reached {} through {}{}{}.", arrival, count_text(index, "link"),
                     parts.empty() ? "" : ", among them ", fmt::join(parts, " and "));
}

std::string no_cause(const Record& record) {
  if (record.unexamined) {
    return is_row(record)
               ? "It was not examined: larger losses took all the walks that lastin "
                 "allows itself. It may have a cause."
               : "It was not examined in full: a part of its path could not be followed. "
                 "It may have a cause.";
  }
  if (is_ordinary(record)) {
    return record.duration_ns < kMilli
               ? "It was short and ordinary, so its path was not followed."
               : "It was ordinary, and not among those whose paths were followed as a sample.";
  }
  Nanos unjudged_ns = 0;
  for (const Link& link :
       record.chains.empty() ? std::span<const Link>() : record.chains[0].links) {
    if (!link.typical_ns) unjudged_ns = add_times(unjudged_ns, link.duration_ns);
  }
  if (unjudged_ns > record.duration_ns / 10) {
    return "No cause can be named: the usual times of these ops were not known yet.";
  }
  if (!record.usual_ns) return std::string(kUsualNotKnown);
  return is_slow(record) ? "No single op, message or relay on the way took unusually long."
                         : "Nothing on the way took unusually long.";
}

// A cause holds only the part of a run that delayed this generation, and its link the whole run.
std::string times_of_op(const Record& record, const Link* link) {
  const Cause& cause = *record.cause;
  const std::string took = time_text(cause.duration_ns);
  const std::string usual = time_text(cause.typical_ns);
  if (link != nullptr && link->op == cause.op &&
      link->duration_ns - link->duration_ns / 50 > cause.duration_ns) {
    const std::string_view unit = record.step ? "step" : "generation";
    return fmt::format("took {}, of which {} delayed this {}. {}", time_text(link->duration_ns),
                       time_text(cause.excess_ns()), unit,
                       link->duration_ns > record.duration_ns
                           ? fmt::format("It began during an earlier {}", unit)
                           : "The rest is usual, or passed while others were still at work");
  }
  if (record.step && cause.typical_ns == 0) return fmt::format("added {} to the usual step", took);
  const auto is_its_common_part = [&](const Cause& other) {
    return other.scope == CauseScope::all && other.op == cause.op;
  };
  if (cause.charged_to_node() && std::ranges::any_of(record.other_causes, is_its_common_part))
    return fmt::format("took {} where the others took {}", took, usual);
  if (cause.runs == 1) return fmt::format("took {} and usually takes {}", took, usual);
  return fmt::format("took {} over {}, where {} is usual", took, count_text(cause.runs, "run"),
                     usual);
}

std::string slow_link_text(const Source& source, const Cause& cause, std::string_view held_up) {
  const std::string_view host = source.host_of(cause.node);
  return fmt::format(
      "The cause is a slow link between rank {} ({}) and rank {} ({}). With both ready, {} took {} "
      "where {} is usual. That held up {}. {}",
      raw(cause.node), host, raw(cause.peer), source.host_of(cause.peer),
      count_text(cause.runs, "message"), time_text(cause.duration_ns), time_text(cause.typical_ns),
      held_up,
      cause.charged_to_node() ? fmt::format("The slow end is {}: see `top --by link`.", host)
                              : "Either end may be at fault: see `top --by link`.");
}

// `component` is that of the cause's node, if the run has several.
std::string what_took_long(const Source& source, const Record& record, std::string_view component) {
  const Cause& cause = *record.cause;
  const std::string_view noun = node_word(*source.run);
  const std::string_view host = source.run->hosts.size() > 1 ? source.host_of(cause.node) : "";
  const std::string node =
      fmt::format("{} {}{}", noun, raw(cause.node), host.empty() ? "" : fmt::format(" ({})", host));
  const std::string took = time_text(cause.duration_ns);
  const std::string usual = time_text(cause.typical_ns);
  const bool on_chain =
      cause.link && !record.chains.empty() && *cause.link < record.chains.front().links.size();
  const std::string held_up =
      on_chain ? op_on_node(record.chains.front().links[*cause.link], noun) : "the barrier itself";
  switch (cause.kind) {
    case CauseKind::op:
      break;
    case CauseKind::message:
      if (source.run->mpi) return slow_link_text(source, cause, held_up);
      return fmt::format(
          "The cause is a slow message between {} and {} {}, which took {} and usually takes {}. "
          "It held up {}.",
          node, noun, raw(cause.peer), took, usual, held_up);
    case CauseKind::relay:
      if (cause.state == ThreadState::blocked &&
          kind_of_name(cause.op.name()) == LinkKind::file_call) {
        return fmt::format(
            "The cause is file I/O on {}, which slept for {} in {}. That held up {}.", node,
            time_text(cause.excess_ns()), cause.op.name(), held_up);
      }
      if (source.run->mpi) {
        return fmt::format(
            "The cause is {}, which lost {}, as a rank does when it is paused or short of a core. "
            "That held up {}.",
            node, time_text(cause.excess_ns()), held_up);
      }
      if (cause.scope == CauseScope::all) {
        return fmt::format(
            "The cause is a message that took {} to get through {} where {} is usual, as when the "
            "whole run is paused or all send far more than usual. That held up {}.",
            took, node, usual, held_up);
      }
      return fmt::format(
          "The cause is {}, which sat on a message for {} where {} is usual, as a {} does when it "
          "is paused or short of a core. That held up {}.",
          node, took, usual, noun, held_up);
    case CauseKind::profiler:
      return fmt::format("The cause is lastin itself, whose own work took {} from {}.",
                         time_text(cause.excess_ns()), node);
    case CauseKind::unknown:
      if (cause.state) {
        return fmt::format(
            "The cause is not known: {} took {} where {} is usual, which an interrupt may explain.",
            held_up, took, usual);
      }
      return fmt::format(
          "The cause is not known: {} waited for {} where {} is usual, and lastin cannot tell for "
          "whom. That held up {}.",
          node, took, usual, held_up);
  }
  const std::string times =
      times_of_op(record, on_chain ? &record.chains.front().links[*cause.link] : nullptr);
  if (cause.scope == CauseScope::all && !component.empty()) {
    return fmt::format("The cause is component {}, whose {} {}.", component, with_source(cause.op),
                       times);
  }
  if (cause.scope == CauseScope::all) {
    return fmt::format("The cause is {}, which {}.", with_source(cause.op), times);
  }
  return fmt::format(
      "The cause is {}, whose {} {}.{}", node, with_source(cause.op), times,
      on_chain ? way_to_arrival(record.chains.front().links, *cause.link, noun) : "");
}

std::string what_it_was_doing(const Cause& cause, std::string_view noun) {
  static constexpr std::array<std::string_view, 4> kStates = {"running", "waiting for a core",
                                                              "blocked", "stopped"};
  if (!cause.state && cause.stack.empty()) return "";
  std::string text = fmt::format(" For most of the delay, {} {} was", noun, raw(cause.node));
  if (cause.state) text += fmt::format(" {}", kStates.at(raw(*cause.state)));
  if (cause.sampled_ns) {
    text += fmt::format(
        ". Where is not sure, since only the op's last {} were sampled closely. The likeliest "
        "sample, which may be of its usual work, was",
        time_text(*cause.sampled_ns));
  }
  for (std::size_t i = 0; i < std::min(cause.stack.size(), kShownFrames); ++i) {
    text += (i == 0 ? " in " : i == 1 ? ", called from " : ", from ") + with_source(cause.stack[i]);
  }
  if (cause.file.is_named()) text += ". The file was " + printable(cause.file.path.name());
  return text + ".";
}

std::string the_cause(const Source& source, const Record& record) {
  if (!record.cause) return no_cause(record);
  const std::string_view noun = node_word(*source.run);
  std::vector<Component> components;
  bool components_known = true;
  try {
    record.each_cause([&](const Cause& one) {
      if (one.scope == CauseScope::all && source.reader != nullptr && components.empty())
        components = components_of(*source.reader, *source.run);
    });
  } catch (const Unsure&) {
    components_known = false;
  }
  const std::string_view component = component_name(components, record.cause->node);
  std::string text = what_took_long(source, record, component);
  if (!components_known)
    text += " Too few collectors answer to tell whether that is just one component's ranks.";
  if (record.cause->kind == CauseKind::op && record.cause->scope == CauseScope::all &&
      !component.empty()) {
    text += " Its ranks shared that delay, so no single one is charged for it.";
  } else if (!record.cause->charged_to_node()) {
    const bool part = std::ranges::any_of(record.other_causes, &Cause::charged_to_node);
    text += record.cause->scope != CauseScope::all ? fmt::format(" No {} is charged for it.", noun)
            : part                                 ? fmt::format(
                                                         " All {}s did alike in that part of the delay, so no {} is charged for "
                                                                                         "that part.",
                                                         noun, noun)
                   : fmt::format(" All {}s did alike, so none is to blame.", noun);
  }
  text += what_it_was_doing(*record.cause, noun);
  std::vector<std::string> others;
  for (const Cause& other : record.other_causes) {
    if (others.size() == kShownOtherCauses) {
      others.push_back(fmt::format("and {} more", record.other_causes.size() - others.size()));
      break;
    }
    others.push_back(cause_text(Culprit::of(other), noun, component_name(components, other.node)));
  }
  return others.empty() ? text
                        : fmt::format("{} Also on the path: {}.", text, fmt::join(others, "; "));
}

// Who did what, who waited, and what is left over.
std::string cause_of_step(const Source& source, const Record& record) {
  const Step& step = record.step.value();
  const Nanos beyond_ns = beyond_usual_ns(record);
  const bool grew = is_slow(record) || !step.grown.empty();
  if (!record.cause && !record.usual_ns) return std::string(kUsualNotKnown);
  if (!record.cause && !grew && !record.unexamined) return "Nothing in it took unusually long.";
  if (!grew && record.cause && record.cause->excess_ns() < record.duration_ns / 10 &&
      beyond_ns < record.cause->excess_ns() / 2) {
    return fmt::format("Nothing made it slow. Its largest delay is {}.",
                       cause_text(Culprit::of(*record.cause), kRank));
  }
  std::string unexplained = fmt::format("Of the {} beyond the usual, {} is unexplained.",
                                        time_text(beyond_ns), time_text(unexplained_ns(record)));
  if (record.unexamined) unexplained += " Some of its generations lost time and were not examined.";
  if (!record.cause) return unexplained;
  if (grew && record.cause->excess_ns() < beyond_ns / 10 &&
      unexplained_ns(record) > beyond_ns / 2) {
    return fmt::format("{} No one delay stands out: the largest is {}.", unexplained,
                       cause_text(Culprit::of(*record.cause), kRank));
  }
  std::string text = the_cause(source, record);
  if (const Json leading = StepRoutines().leading(source, record); !leading.is_null()) {
    constexpr std::string_view kOpening = "The cause";
    text = fmt::format("The routine that took longer is {}. The largest single cause{}",
                       leading_routine_text(leading), text.substr(kOpening.size()));
  }
  if (record.cause->charged_to_node() && !step.waited_in.name().empty()) {
    text += fmt::format(" The others waited for it in {}.", call_text(step.waited_in));
  }
  const bool has_rest = record.unexamined || (grew && unexplained_ns(record) > beyond_ns / 10);
  return has_rest ? text + " " + unexplained : text;
}

Nanos excess_of(const Link& link) {
  Nanos excess_ns = link.unusual && link.typical_ns ? link.duration_ns - *link.typical_ns : 0;
  for (const Stall& stall : link.stalls) excess_ns += stall.duration_ns - stall.typical_ns;
  return excess_ns;
}

Nanos length_of(const Link& link) { return add_times(link.duration_ns, wait_before(link)); }

}  // namespace

Nanos wait_before(const Link& link) {
  return link.delayed_by == DelayedBy::folded ? 0 : std::max<Nanos>(link.wait_ns, 0);
}

std::vector<std::string> notes_on(const Chain& chain) {
  std::vector<std::string> notes;
  if (chain.fold && chain.fold->links == 0) {
    notes.push_back(fmt::format("The rest of the path is only summed up, and took {}.",
                                time_text(chain.fold->total_ns)));
  } else if (chain.fold) {
    notes.push_back(fmt::format(
        "The path is longer than could be followed. Of its older part, the chain keeps the links "
        "with the most excess, and sums up {} that took {} in all.",
        count_text(chain.fold->links, "other link"), time_text(chain.fold->total_ns)));
  }
  if (chain.continues_in) {
    notes.push_back(
        fmt::format("The chain goes on in the record of generation {}.", raw(*chain.continues_in)));
  }
  return notes;
}

Explanation explain(const Source& source, const Answer& answer) {
  if (answer.state == State::saved && answer.record.step) {
    if (const auto later = marked_steps_after(source, answer.record.generation))
      return explain(*later, answer);
  }
  std::string other_loop = other_loop_text(source);
  if (!other_loop.empty()) other_loop = fmt::format(" In this run, {}.", other_loop);
  if (answer.state != State::saved) return {headline(source, answer) + other_loop};
  const Record& record = answer.record;
  std::string took = headline(source, answer) + drift_text(source, record) + other_loop;
  if (record.step) {
    if (const auto missed =
            record.step_was_found() ? first_miscount(source, record.generation) : std::nullopt) {
      took += fmt::format(
          " The model's own number for it may be higher: lastin lost generations in step {}, and "
          "could not count the steps among them.",
          raw(*missed));
    }
    const std::uint64_t turns = source.was_chosen() ? 0 : message_loop_turns(record);
    if (!step_doubt(record).empty() && (turns == 0 || step_doubt(record) != kHoldsMessageLoop))
      took += fmt::format(" Its number may not be the model's: {}.", step_doubt(record));
    if (turns > 0) took += fmt::format(" {}.", message_loop_text("It", turns));
    std::string phases = phases_text(*record.step);
    if (phases.empty()) phases = who_was_last(record, kRank);
    return {took, phases, cause_of_step(source, record), {origin_text(source, record)}};
  }
  return {took, who_was_last(record, node_word(*source.run)), the_cause(source, record),
          record.chains.empty() ? std::vector<std::string>() : notes_on(record.chains.front())};
}

std::vector<std::size_t> links_to_show(const Record& record, std::size_t chain) {
  const std::vector<Link>& links = record.chains.at(chain).links;
  std::vector<std::size_t> shown(links.size());
  std::iota(shown.begin(), shown.end(), 0);
  if (links.size() <= kShownWhole) return shown;

  std::ranges::stable_sort(shown, std::greater(),
                           [&](std::size_t i) { return excess_of(links[i]); });
  shown.resize(kShownForExcess);
  std::erase_if(shown, [&](std::size_t i) { return excess_of(links[i]) <= 0; });
  // A link that is long but usual, or a long wait, has no excess.
  Nanos chain_ns = 0;
  for (const Link& link : links) chain_ns = add_times(chain_ns, length_of(link));
  for (std::size_t i = 0; i < links.size(); ++i) {
    if (length_of(links[i]) > chain_ns / kShownPart) shown.push_back(i);
  }
  for (std::size_t i = 0; i < kShownAtEachEnd; ++i) {
    shown.insert(shown.end(), {i, links.size() - 1 - i});
  }
  if (chain == 0 && record.cause && record.cause->link) {
    const std::size_t cause = *record.cause->link;
    shown.insert(shown.end(), {cause - 1, cause, cause + 1});
  }
  std::erase_if(shown, [&](std::size_t i) { return i >= links.size(); });
  std::ranges::sort(shown);
  shown.erase(std::unique(shown.begin(), shown.end()), shown.end());
  return shown;
}

Json explain_json(const Source& source, const Answer& answer) {
  const Explanation words = explain(source, answer);
  Json shown = Json::array();
  for (std::size_t chain = 0; chain < answer.record.chains.size(); ++chain) {
    shown.push_back(links_to_show(answer.record, chain));
  }
  return {{"headline", words.headline},
          {"last", words.last},
          {"cause", words.cause},
          {"notes", words.notes},
          {"shown", shown},
          {"record", Json::parse(why_json(source, answer))}};
}

Answer why_to_explain(const Source& source, Generation generation) {
  const Span steps = source.derived ? resolve(source, {}).settled : Span{};
  if (generation >= steps.end) return why(source, generation);
  Answer answer;
  read_together(
      steps, {[&] { answer = why(source, generation); }, [&] { early_step(source, generation); }});
  return answer;
}

}  // namespace lastin::query
