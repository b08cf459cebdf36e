#include "query/commands/why/why_text.h"

#include <fmt/ranges.h>

#include <numeric>

#include "query/commands/why/explain.h"
#include "query/read/escape.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

constexpr std::size_t kMarkColumns = 24;
// A longer name fits a row only once, and leaves no room for marks.
constexpr std::size_t kShortNameBytes = 40;

// A sentence a line, so that no phrase is split from a search for it.
std::string paragraph(std::string_view sentences) {
  std::string text = printable(sentences) + '\n';
  for (std::size_t stop = text.find(". "); stop != text.npos; stop = text.find(". ", stop + 1)) {
    if (text.compare(stop, 3, ". >") != 0) text[stop + 1] = '\n';
  }
  return text;
}

std::string released_by(const Chain& chain, std::size_t index, std::string_view noun) {
  const Link& link = chain.links[index];
  const Link* next = index + 1 < chain.links.size() ? &chain.links[index + 1] : nullptr;
  std::string next_op = next != nullptr ? std::string(next->op.name()) : "an earlier op";
  switch (link.delayed_by) {
    case DelayedBy::event:
      return next_op.size() > kShortNameBytes ? "the op before it" : next_op;
    case DelayedBy::message:
      return next != nullptr ? fmt::format("a message from {} {}", noun, raw(next->node))
                             : "a message";
    case DelayedBy::worker:
      return "a worker, held by " + next_op;
    case DelayedBy::spawn:
      return "being spawned by " + next_op;
    case DelayedBy::barrier:
      if (!link.crossed) return "a barrier";
      return fmt::format("barrier {}, generation {}", link.crossed->barrier.name(),
                         raw(link.crossed->generation));
    case DelayedBy::start:
      return "the start";
    case DelayedBy::folded:
      break;
  }
  return "links that are folded";
}

std::string marks(const Link& link, std::string_view role, std::string_view noun) {
  std::vector<std::string> parts;
  if (link.unusual && link.typical_ns)
    parts.push_back(change_text(link.duration_ns - *link.typical_ns));
  for (const Stall& stall : link.stalls) {
    parts.push_back(
        cause_text({stall.kind, stall.node, {}, stall.duration_ns - stall.typical_ns}, noun));
  }
  return fmt::format("{}{}{}", role, !role.empty() && !parts.empty() ? ": " : "",
                     fmt::join(parts, "; "));
}

std::string_view role_of(const Record& record, std::size_t link) {
  if (record.cause && record.cause->link == link) return "<- the cause";
  return std::ranges::any_of(record.other_causes, [&](const Cause& c) { return c.link == link; })
             ? "<- a cause"
             : "";
}

}  // namespace

std::string chain_text(const Record& record, std::size_t chain, Links links,
                       std::string_view node_word) {
  const Chain& path = record.chains.at(chain);
  std::vector<std::size_t> shown(path.links.size());
  std::iota(shown.begin(), shown.end(), 0);
  if (links == Links::that_matter) shown = links_to_show(record, chain);

  const bool long_names = std::ranges::any_of(shown, [&](std::size_t index) {
    return path.links[index].op.name().size() > kShortNameBytes;
  });

  Table table({fmt::format(">{}", node_word), "op", ">took", ">usually", ">waited", "after", ""});
  std::size_t next = 0;
  for (const std::size_t index : shown) {
    if (index > next) {
      const std::size_t hidden = index - next;
      Nanos hidden_ns = 0;
      Nanos waits_ns = 0;
      for (; next < index; ++next) {
        hidden_ns = add_times(hidden_ns, path.links[next].duration_ns);
        waits_ns = add_times(waits_ns, wait_before(path.links[next]));
      }
      table.remark(
          fmt::format("      ... {} that took {} in all{}", count_text(hidden, "more link"),
                      time_text(hidden_ns),
                      waits_ns > hidden_ns / 10 ? ", and waited " + time_text(waits_ns) : ""));
    }
    const Link& link = path.links[index];
    const bool timed = link.duration_ns != 0 || !is_row(record);
    // Long marks get a line of their own, since a cell that does not fit would lose its start.
    const std::string mark = marks(link, chain == 0 ? role_of(record, index) : "", node_word);
    const bool below = mark.size() > (long_names ? 0 : kMarkColumns);
    table.row({std::to_string(raw(link.node)), std::string(link.op.name()),
               timed ? time_text(link.duration_ns) : "?",
               link.typical_ns ? time_text(*link.typical_ns) : "?",
               is_row(record) ? "?" : time_text(link.wait_ns), released_by(path, index, node_word),
               below ? "" : mark});
    if (below) table.remark("      " + (mark.starts_with("<-") ? "^" + mark.substr(2) : mark));
    next = index + 1;
  }
  return table.str("  ");
}

std::string why_text(const Source& source, const Answer& answer, Links links) {
  const Explanation words = explain(source, answer);
  std::string text = paragraph(words.headline);
  if (answer.state != State::saved) return text;
  text += paragraph(words.last) + paragraph(words.cause);
  if (answer.record.step) text += paragraph(words.notes.front());

  const std::vector<Chain>& chains = answer.record.chains;
  bool more = false;
  for (std::size_t i = 0; i < chains.size(); ++i) {
    if (chains[i].links.empty()) continue;
    if (links == Links::that_matter) {
      more |= i > 0 || links_to_show(answer.record, i).size() < chains[i].links.size();
      if (i > 0) continue;
    }
    text += fmt::format("\nBack from the arrival of {} {}:\n", node_word(*source.run),
                        raw(chains[i].links[0].node));
    text += chain_text(answer.record, i, links, node_word(*source.run));
    for (const std::string& note : notes_on(chains[i])) text += paragraph(note);
  }
  if (more) text += "\nThe record holds more links: --all shows them.\n";
  return text;
}

}  // namespace lastin::query
