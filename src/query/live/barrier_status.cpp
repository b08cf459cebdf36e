#include "query/live/barrier_status.h"

#include <fmt/format.h>

#include "net/broken_links.h"
#include "query/live/hang.h"
#include "query/read/escape.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

constexpr std::array kStateWords{"running", "waiting", "root_silent", "unknown"};
constexpr const char* kStalled = "stalled";

std::vector<BrokenLink> links_of(const BarrierStatus& barrier) {
  if (barrier.silence.empty() || barrier.run_info.nodes == 0) return {};
  return broken_links(barrier.silence, Layout(barrier.run_info, 0));
}

const char* state_word(const BarrierStatus& barrier, bool stalled) {
  return stalled && barrier.state == BarrierStatus::State::running
             ? kStalled
             : kStateWords[raw(barrier.state)];
}

Json status_json(const BarrierStatus& barrier, bool stalled) {
  Json unreachable = Json::array();
  for (const auto& [from, to] : links_of(barrier)) {
    unreachable.push_back({{"host", from.name},
                           {"nodes", from.nodes.to_string()},
                           {"peer", to.name},
                           {"peer_nodes", to.nodes.to_string()}});
  }
  return {{"kind", "barrier"},
          {"run", barrier.run},
          {"barrier", barrier.log.info.name},
          {"state", state_word(barrier, stalled)},
          {"root", raw(barrier.log.info.root)},
          {"next_to_save", raw(barrier.saved_to)},
          {"generation",
           barrier.state == BarrierStatus::State::waiting ? Json(raw(barrier.open)) : Json()},
          {"waiting_for", barrier.missing.to_string()},
          {"silent", barrier.silence.stopped().to_string()},
          {"unreachable", unreachable},
          {"root_heard_ns", barrier.heard_ns ? Json(*barrier.heard_ns) : Json()}};
}

std::string status_text(const BarrierStatus& barrier, bool stalled) {
  const std::string_view noun = node_word(barrier.run_info);
  std::string text = fmt::format("Run {}, barrier {}: ", barrier.run, barrier.log.info.name);
  switch (barrier.state) {
    case BarrierStatus::State::running:
      text += fmt::format("{}; generation {} is the next to be saved", state_word(barrier, stalled),
                          raw(barrier.saved_to));
      break;
    case BarrierStatus::State::waiting:
      text += fmt::format("generation {} waits for {}", raw(barrier.open),
                          barrier.missing.phrase(noun));
      break;
    case BarrierStatus::State::root_silent:
      text += barrier.run_info.mpi
                  ? fmt::format("the agent on rank {}'s host", raw(barrier.log.info.root))
                  : fmt::format("its root, {} {},", noun, raw(barrier.log.info.root));
      text += " is silent (paused, cut off or dead)";
      break;
    case BarrierStatus::State::unknown:
      text += "it has not ended, and too few collectors work to say if it goes on";
  }
  if (const NodeSet stopped = barrier.silence.stopped(); !stopped.empty()) {
    text += "; no answer from " + stopped.phrase(noun);
  }
  const bool agents = barrier.run_info.mpi;
  for (const std::string& link :
       describe(links_of(barrier), agents ? "cannot reach the one on" : "cannot reach")) {
    text += (agents ? "; lastin's agent on " : "; ") + link;
  }
  return query::printable(text) + ".\n";
}

StatusRow hang_row(const std::string& run, const Json& hang) {
  StatusRow row{{{"kind", "hang"}, {"run", run}, {"state", kStalled}},
                printable(fmt::format("Run {} has {}.", run, text_of(hang["summary"]))) + '\n'};
  row.json.update(hang);
  for (const std::string& line : hang_lines(hang)) row.text += printable(line) + '\n';
  return row;
}

}  // namespace

std::vector<StatusRow> status_rows(Reader& reader, const std::vector<BarrierStatus>& barriers) {
  std::map<std::string, Json> hangs;
  std::map<std::string, WaitEnds> ends;
  for (const BarrierStatus& barrier : barriers) {
    // Only the first agent could say that the job has gone on.
    if (barrier.log.info.root == NodeId{0} && barrier.root_heard() && !hangs.contains(barrier.run))
      hangs[barrier.run] = hang_json(reader, barrier.run_info, &ends[barrier.run]);
  }
  std::erase_if(hangs, [](const auto& entry) { return entry.second.is_null(); });
  std::vector<StatusRow> rows;
  for (const BarrierStatus& barrier : barriers) {
    const bool stalled = hangs.contains(barrier.run) &&
                         !barrier.log.info.members.without(ends[barrier.run].going_on).empty();
    rows.push_back({status_json(barrier, stalled), status_text(barrier, stalled)});
  }
  for (const auto& [run, hang] : hangs) rows.push_back(hang_row(run, hang));
  return rows;
}

}  // namespace lastin::query
