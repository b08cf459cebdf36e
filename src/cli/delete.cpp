// lastin delete
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/escape.h"
#include "query/json.h"
#include "store/admin.h"

namespace lastin::cli {
namespace {

struct DeleteOptions {
  StoreAddress store;
  std::string run;
  bool json = false;
};

int run_delete(const DeleteOptions& options) {
  if (options.run.empty()) throw BadInput("--run is empty; name the run to delete");
  const Reader::Connect connect = connect_to(options.store);
  const RunInfo run = Reader(connect).find_run(options.run).info;
  delete_run(*connect(), run);
  if (options.json) {
    fmt::print("{}\n", query::dump({{"run", run.name}, {"id", to_hex(run.id)}, {"deleted", true}}));
  } else {
    fmt::print("Deleted run {}@{}.\n", query::printable(run.name), to_hex(run.id));
  }
  return 0;
}

}  // namespace

Action define_delete(CLI::App& command) {
  const auto options = std::make_shared<DeleteOptions>();
  command.add_option("--run", options->run, "The run to delete, NAME or NAME@ID")
      ->type_name("NAME")
      ->required();
  add_store_options(command, options->store);
  add_json_flag(command, options->json);
  return [options] { return run_delete(*options); };
}

}  // namespace lastin::cli
