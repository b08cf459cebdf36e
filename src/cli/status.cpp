// lastin status
#include "store/reader/status.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/live/barrier_status.h"
#include "query/read/json.h"
#include "query/read/words.h"
#include "store/reader/catalogue.h"
#include "store/reader/folder_channel.h"

namespace lastin::cli {
namespace {

using query::Json;

struct StatusOptions {
  StoreAddress store;
  std::string run;
  bool json = false;
};

std::string state_of(const CollectorStatus& collector) {
  if (collector.error == kSlowToAnswer) return "slow";
  if (!collector.reply) return collector.error == kNotRunning ? "stopped" : "down";
  if (!collector.reply->problem.empty()) return "failing";
  return collector.reply->state.caught_up ? "up" : "catching_up";
}

std::string remark_on(const CollectorStatus& collector) {
  if (!collector.reply) return collector.error;
  const Reply& reply = *collector.reply;
  if (!reply.problem.empty()) return reply.problem;
  if (reply.health && reply.health->damaged_spots > 0) return "repairing damaged entries";
  return reply.state.sure_of_all() ? "" : "has not heard from all the others since it started";
}

Json collector_json(const CollectorStatus& collector) {
  Json line{{"kind", collector.older ? "older_collector" : "collector"},
            {"collector", collector.name},
            {"state", state_of(collector)},
            {"remark", query::text_or_null(remark_on(collector))}};
  if (!collector.reply || !collector.reply->health) return line;
  const Health& health = *collector.reply->health;
  line.update({{"host", collector.reply->state.host},
               {"sure", collector.reply->state.sure_of_all()},
               {"barriers", health.logs},
               {"barriers_behind", health.logs_behind},
               {"damaged_spots", health.damaged_spots},
               {"disk_bytes", health.disk_bytes}});
  return line;
}

void print_text(const Status& status, const std::vector<query::StatusRow>& rows) {
  query::Table table({"collector", "state", ">barriers", ">MB", "remark"});
  for (const CollectorStatus& collector : status.collectors) {
    const Health* health =
        collector.reply && collector.reply->health ? &*collector.reply->health : nullptr;
    table.row({collector.name, state_of(collector), health ? std::to_string(health->logs) : "-",
               health ? fmt::format("{:.1f}", static_cast<double>(health->disk_bytes) / 1e6) : "-",
               remark_on(collector)});
  }
  fmt::print("{}\n", table.str());
  for (const query::StatusRow& row : rows) fmt::print("{}", row.text);
  if (status.barriers.empty() && status.doubt.empty()) fmt::print("No run is recording.\n");
}

int run_status(const StatusOptions& options) {
  const std::unique_ptr<Channel> channel = connect_to(options.store)();
  std::optional<RunId> only;
  if (!options.run.empty()) {
    only = choose_run(list_runs(read_catalogue(*channel, std::nullopt)), options.run).info.id;
  }
  const Status status = read_status(*channel, only);
  Reader reader(connect_to(options.store));
  const std::vector<query::StatusRow> rows = query::status_rows(reader, status.barriers);
  if (options.json) {
    for (const auto& one : status.collectors) fmt::print("{}\n", query::dump(collector_json(one)));
    for (const auto& row : rows) fmt::print("{}\n", query::dump(row.json));
  } else {
    print_text(status, rows);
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
