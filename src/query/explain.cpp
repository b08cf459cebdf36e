#include "query/explain.h"

#include <algorithm>
#include <numeric>

#include "query/words.h"

namespace lastin::query {
namespace {

constexpr std::size_t kShownWhole = 20;
constexpr std::size_t kShownAtEachEnd = 3;
constexpr std::size_t kShownForExcess = 8;

std::string headline(const Source& source, const Answer& answer) {
  const Record& record = answer.record;
  const std::string subject =
      source.barrier() == "step"
          ? fmt::format("Step {}", raw(record.generation))
          : fmt::format("Generation {} of {}", raw(record.generation), source.barrier());
  if (answer.state == State::dropped) {
    return fmt::format("{} happened, but its record was dropped: {}.", subject, answer.reason);
  }
  if (answer.state == State::pending)
    return fmt::format("{} is pending: {}.", subject, answer.reason);
  const std::string took = fmt::format("{} took {}", subject, time_text(record.duration_ns));
  if (record.generation == source.log.info.first) return took + ", counted from the run's start.";
  if (!record.usual_ns) return took + ".";
  const Nanos extra_ns = record.duration_ns - *record.usual_ns;
  if (std::abs(extra_ns) <= *record.usual_ns / 50) return took + ", about as long as usual.";
  return fmt::format("{}, {} {} than usual.", took, time_text(std::abs(extra_ns)),
                     extra_ns > 0 ? "more" : "less");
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

std::string who_was_last(const Record& record) {
  const NodeId best = record.ready_last;
  NodeSet ready = record.ties;
  ready.add(best);
  const std::string lead = record.margin_ns && *record.margin_ns > 0
                               ? fmt::format(", {} after any other", time_text(*record.margin_ns))
                               : "";
  if (record.verdict() == Verdict::clear) {
    return fmt::format("Node {} was last{}{}.", raw(best), in_op(record, best), lead);
  }
  if (record.verdict() == Verdict::transit) {
    const NodeId waited = record.waited_on->node;
    const std::string who =
        record.ties.empty()
            ? fmt::format("Node {} was ready last{}", raw(best), in_op(record, best))
            : fmt::format("One of nodes {} was ready last, most likely node {}{}",
                          nodes_text(ready), raw(best), in_op(record, best));
    return fmt::format(
        "{}, but the barrier waited on node {}{}: that was ready earlier, and its message took "
        "longer to get through.",
        who, raw(waited), in_op(record, waited));
  }
  return fmt::format(
      "{} ({}) tied for last: they were ready too close together to be told apart. The likeliest "
      "is node {}{}, whose time is known to within {}.{}",
      count_text(ready.size(), "node"), nodes_text(ready), raw(best), in_op(record, best),
      time_text(record.error_ns),
      record.waited_on ? fmt::format(" The message that completed the barrier was node {}'s.",
                                     raw(record.waited_on->node))
                       : "");
}

std::string op_on_node(const Link& link) {
  return fmt::format("{} on node {}", link.op.name(), raw(link.node));
}

// How a delay at links[index] reached the arrival at links[0].
std::string way_to_arrival(const std::vector<Link>& links, std::size_t index) {
  const auto crossed = [&](DelayedBy kind) {
    return static_cast<std::uint64_t>(
        std::count_if(links.begin(), links.begin() + static_cast<std::ptrdiff_t>(index),
                      [&](const Link& link) { return link.delayed_by == kind; }));
  };
  if (index == 0) return "";
  const std::string arrival = op_on_node(links.front());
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
  if (!record.chains.empty() &&
      std::ranges::none_of(record.chains.front().links,
                           [](const Link& link) { return link.typical_ns.has_value(); })) {
    return "No cause can be named: the usual times of these ops were not known yet.";
  }
  return is_slow(record) ? "No single op, message or relay on the way took unusually long."
                         : "Nothing on the way took unusually long.";
}

std::string the_cause(const Source& source, const Record& record) {
  if (!record.cause) return no_cause(record);
  const Cause& cause = *record.cause;
  const std::string_view host = source.run->hosts.size() > 1 ? source.host_of(cause.node) : "";
  const std::string node =
      fmt::format("node {}{}", raw(cause.node), host.empty() ? "" : fmt::format(" ({})", host));
  const std::string took = time_text(cause.duration_ns);
  const std::string usual = time_text(cause.typical_ns);
  const bool on_chain =
      cause.link && !record.chains.empty() && *cause.link < record.chains.front().links.size();
  if (cause.kind == CauseKind::op) {
    return fmt::format(
        "The cause is {}, whose {}{} took {} and usually takes {}.{}", node, cause.op.name(),
        cause.op.source().empty() ? "" : fmt::format(" ({})", cause.op.source()), took, usual,
        on_chain ? way_to_arrival(record.chains.front().links, *cause.link) : "");
  }
  const std::string held_up =
      on_chain ? op_on_node(record.chains.front().links[*cause.link]) : "the barrier itself";
  if (cause.kind == CauseKind::message) {
    return fmt::format(
        "The cause is a slow message between {} and node {}, which took {} and usually takes {}. "
        "It held up {}.",
        node, raw(cause.peer), took, usual, held_up);
  }
  return fmt::format(
      "The cause is {}, which sat on a message for {} where {} is usual, as a node does when it is "
      "paused or short of a core. That held up {}.",
      node, took, usual, held_up);
}

Nanos excess_of(const Link& link) {
  Nanos excess_ns = link.unusual && link.typical_ns ? link.duration_ns - *link.typical_ns : 0;
  for (const Stall& stall : link.stalls) excess_ns += stall.duration_ns - stall.typical_ns;
  return excess_ns;
}

}  // namespace

std::vector<std::string> notes_on(const Chain& chain) {
  std::vector<std::string> notes;
  if (chain.fold) {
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
  if (answer.state != State::saved) return {headline(source, answer)};
  const Record& record = answer.record;
  return {headline(source, answer), who_was_last(record), the_cause(source, record),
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
          {"shown", shown}};
}

}  // namespace lastin::query
