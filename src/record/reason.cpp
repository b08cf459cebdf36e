#include "record/reason.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <utility>

#include "record/sink.h"

namespace lastin {
namespace {

// The first that fits counts.
constexpr auto kDropCodes = std::to_array<std::pair<std::string_view, std::string_view>>({
    {drop_text::kBufferFull, "collectors_unavailable"},
    {drop_text::kInboxFull, "overloaded"},
    {drop_text::kTooManyTriggers, "overloaded"},
    {drop_text::kTooManyDelays, "overloaded"},
    {drop_text::kTooManyWalks, "overloaded"},
    {drop_text::kAgentsBehind, "overloaded"},
    {drop_text::kPathOverwritten, "overwritten"},
    {kOverwritten, "overwritten"},
    {drop_text::kArrivalForgotten, "unreachable"},
    {drop_text::kWalksHeldUp, "unreachable"},
    {drop_text::kAgentsApart, "unreachable"},
    {drop_text::kAgentUnreachable, "unreachable"},
    {drop_text::kAgentCutOff, "unreachable"},
    {"the agent on rank {}'s host was stopped, cut off or too slow", "unreachable"},
    {"its walk did not come back in time", "unreachable"},
    {drop_text::kAgentDied, "agent_restarted"},
    {drop_text::kEndedBeforeWalk, "run_ended"},
    {drop_text::kUnsavedGenerations, "run_ended"},
    {drop_text::kSkippedNumber, "not_marked"},
    {drop_text::kAmongDropped, "step_bounds_lost"},
    {drop_text::kLostMarks, "step_bounds_lost"},
    // An MPI job's failure stands alone.
    {"rank ", "run_failed"},
    {"ranks ", "run_failed"},
    {"many ranks ", "run_failed"},
    {"{}; of the ranks heard from", "run_failed"},
    {"lastin's launcher was killed", "run_failed"},
    {kRecordingStopped, "recording_stopped"},
    {drop_text::kRecorderFailed, "recording_stopped"},
    {drop_text::kNeverHandedOver, "recording_stopped"},
});

bool skip_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

bool skip_any_prefix(std::string_view& text, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes,
                             [&](std::string_view prefix) { return skip_prefix(text, prefix); });
}

// Each "{}" in the form stands for any text.
bool begins_with_form(std::string_view text, std::string_view form) {
  for (bool first = true; first || skip_prefix(form, "{}"); first = false) {
    const std::string_view words = form.substr(0, form.find("{}"));
    const std::size_t at = text.find(words);
    if (first ? at != 0 : at == std::string_view::npos) return false;
    text.remove_prefix(at + words.size());
    form.remove_prefix(words.size());
  }
  return true;
}

std::string_view code_of_drop(std::string_view text) {
  skip_prefix(text, drop_text::kPartDroppedSince);
  if (skip_prefix(text, drop_text::kUnwalkedSince) && !text.starts_with(kRecordingStopped))
    return text.empty() ? "run_ended" : "run_failed";
  for (const auto& [form, code] : kDropCodes) {
    if (begins_with_form(text, form)) return code;
  }
  return kOtherReason;
}

std::optional<std::uint32_t> take_node_number(std::string_view& text) {
  std::uint32_t node = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), node);
  if (error != std::errc() || node >= kMaxNodes) return std::nullopt;
  text.remove_prefix(end - text.data());
  return node;
}

// As NodeSet::to_string() writes them.
void take_node_list(std::string_view& text, NodeSet& nodes) {
  do {
    const std::optional<std::uint32_t> first = take_node_number(text);
    const std::optional<std::uint32_t> last =
        skip_prefix(text, "-") ? take_node_number(text) : first;
    if (!first || !last || *last < *first) return;
    nodes.add({*first, *last});
  } while (skip_prefix(text, ","));
}

bool begins_next_failure(std::string_view text) {
  return skip_any_prefix(text, {"; likewise node", "; contact was lost for "}) ||
         (skip_prefix(text, "; node ") && take_node_number(text) &&
          skip_any_prefix(text, {" failed: ", " failed too", " exited with status ",
                                 " was killed by signal ", " was silent for "}));
}

constexpr std::string_view kStatedNodes = " (lastin names only ";

NodeSet nodes_named_in(std::string_view text) {
  NodeSet nodes;
  if (const std::size_t at = text.rfind(kStatedNodes); at != std::string_view::npos)
    text.remove_prefix(at);
  for (bool programs_words = false; !text.empty();) {
    programs_words = programs_words ? !begins_next_failure(text)
                                    : text.starts_with(" failed: ") || text.starts_with('"');
    if (!programs_words && skip_any_prefix(text, {"node ", "nodes ", "rank ", "ranks "})) {
      take_node_list(text, nodes);
    } else {
      text.remove_prefix(1);
    }
  }
  return nodes;
}

}  // namespace

void state_nodes_if_unclear(std::string& sentence, std::string_view bare) {
  const NodeSet nodes = nodes_named_in(bare);
  if (nodes == nodes_named_in(sentence)) return;
  sentence.append(kStatedNodes).append(nodes.phrase()).append(")");
}

Reason::Reason(std::string_view word, std::string sentence)
    : code(word), text(std::move(sentence)), nodes(nodes_named_in(text)) {}

Reason Reason::of_drop(std::string sentence) {
  const std::string_view word = code_of_drop(sentence);
  return {word, std::move(sentence)};
}

}  // namespace lastin
