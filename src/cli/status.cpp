// lastin status
#include "store/status.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/escape.h"
#include "query/json.h"
#include "query/words.h"
#include "service/folder_channel.h"

namespace lastin::cli {
namespace {

using query::Json;
using State = BarrierStatus::State;

struct StatusOptions {
  StoreAddress store;
  std::string run;
  bool json = false;
};

constexpr std::array kStateWords{"running", "waiting", "root_silent", "unknown"};

std::string state_of(const CollectorStatus& collector) {
  if (!collector.reply) return collector.error == kNotRunning ? "stopped" : "down";
  if (!collector.reply->problem.empty()) return "failing";
  return collector.reply->standing.caught_up ? "up" : "catching_up";
}

std::string remark_on(const CollectorStatus& collector) {
  if (!collector.reply) return collector.error;
  const Reply& reply = *collector.reply;
  if (!reply.problem.empty()) return reply.problem;
  if (reply.health && reply.health->damaged_spots > 0) return "repairing damaged entries";
  return reply.standing.sure_of_all() ? "" : "has not heard from all the others since it started";
}

Json collector_json(const CollectorStatus& collector) {
  Json line{{"kind", "collector"},
            {"collector", collector.name},
            {"state", state_of(collector)},
            {"remark", query::text_or_null(remark_on(collector))}};
  if (!collector.reply || !collector.reply->health) return line;
  const Health& health = *collector.reply->health;
  line.update({{"host", collector.reply->standing.host},
               {"sure", collector.reply->standing.sure_of_all()},
               {"barriers", health.logs},
               {"barriers_behind", health.logs_behind},
               {"damaged_spots", health.damaged_spots},
               {"disk_bytes", health.disk_bytes}});
  return line;
}

Json barrier_json(const BarrierStatus& barrier) {
  return {{"kind", "barrier"},
          {"run", barrier.run},
          {"barrier", barrier.log.info.name},
          {"state", kStateWords[raw(barrier.state)]},
          {"root", raw(barrier.log.info.root)},
          {"next_to_save", raw(barrier.saved_to)},
          {"generation", barrier.state == State::waiting ? Json(raw(barrier.open)) : Json()},
          {"waiting_for", barrier.missing.to_string()},
          {"silent", barrier.silent.to_string()},
          {"root_heard_ns", barrier.heard_ns ? Json(*barrier.heard_ns) : Json()}};
}

std::string nodes_phrase(const NodeSet& nodes) {
  return fmt::format("{} {}", nodes.size() == 1 ? "node" : "nodes", nodes.to_string());
}

std::string barrier_text(const BarrierStatus& barrier) {
  std::string text = fmt::format("Run {}, barrier {}: ", barrier.run, barrier.log.info.name);
  switch (barrier.state) {
    case State::running:
      text += fmt::format("running; generation {} is the next to be saved", raw(barrier.saved_to));
      break;
    case State::waiting:
      text += fmt::format("generation {} waits for {}", raw(barrier.open),
                          nodes_phrase(barrier.missing));
      break;
    case State::root_silent:
      text += fmt::format("its root, node {}, is silent (paused, cut off or dead)",
                          raw(barrier.log.info.root));
      break;
    case State::unknown:
      text += "it has not ended in good order, and too few collectors run to say if it goes on";
  }
  if (!barrier.silent.empty()) text += "; no answer from " + nodes_phrase(barrier.silent);
  return query::printable(text) + ".\n";
}

void print_text(const Status& status) {
  query::Table table({"collector", "state", ">barriers", ">MB", "remark"});
  for (const CollectorStatus& collector : status.collectors) {
    const Health* health =
        collector.reply && collector.reply->health ? &*collector.reply->health : nullptr;
    table.row({collector.name, state_of(collector), health ? std::to_string(health->logs) : "-",
               health ? fmt::format("{:.1f}", static_cast<double>(health->disk_bytes) / 1e6) : "-",
               remark_on(collector)});
  }
  fmt::print("{}\n", table.str());
  for (const BarrierStatus& barrier : status.barriers) fmt::print("{}", barrier_text(barrier));
  if (status.barriers.empty() && status.doubt.empty()) fmt::print("No run is recording.\n");
}

int run_status(const StatusOptions& options) {
  const Reader::Connect connect = connect_to(options.store);
  std::optional<RunId> only;
  if (!options.run.empty()) only = Reader(connect).find_run(options.run).info.id;
  const Status status = read_status(*connect(), only);
  if (options.json) {
    for (const auto& one : status.collectors) fmt::print("{}\n", query::dump(collector_json(one)));
    for (const auto& one : status.barriers) fmt::print("{}\n", query::dump(barrier_json(one)));
  } else {
    print_text(status);
  }
  if (!status.doubt.empty()) throw Unsure(status.doubt);
  return 0;
}

}  // namespace

Action define_status(CLI::App& command) {
  const auto options = std::make_shared<StatusOptions>();
  command.add_option("--run", options->run, "The run to show (default: all that have not ended)")
      ->type_name("NAME");
  add_store_options(command, options->store);
  add_json_flag(command, options->json);
  return [options] { return run_status(*options); };
}

}  // namespace lastin::cli
