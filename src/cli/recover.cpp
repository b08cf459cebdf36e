// lastin recover
#include <fmt/format.h>

#include <fstream>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/escape.h"
#include "query/json.h"
#include "query/words.h"
#include "service/shipper/socket_channel.h"
#include "store/admin.h"
#include "store/leftover.h"

namespace lastin::cli {
namespace {

struct RecoverOptions {
  StoreAddress store;
  std::filesystem::path file;
  bool json = false;
};

Write read_leftover(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes(kLeftoverMagic.size(), '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(bytes.size()));
  try {
    if (!file && !file.eof()) throw Malformed(std::generic_category().message(errno));
    if (bytes == kLeftoverMagic) bytes.append(std::istreambuf_iterator(file), {});
    return decode_leftover(bytes);
  } catch (const Malformed& failure) {
    throw BadInput(
        fmt::format("cannot recover from {}: {}; give the .undelivered file that the "
                    "run named at its end",
                    path.string(), failure.what()));
  }
}

int run_recover(const RecoverOptions& options) {
  const Write leftover = read_leftover(options.file);
  const Recording recording(options.store);
  SocketChannel channel(recording.collectors(), recording.key());
  const Delivery delivery = recover(channel, leftover);
  const std::string& run = leftover.runs[0].info.name;
  if (options.json) {
    fmt::print(
        "{}\n",
        query::dump({{"run", run}, {"saved", delivery.saved}, {"dropped", delivery.dropped}}));
  } else {
    fmt::print("Run {}: {} saved and {} marked as dropped. The file is no longer needed.\n",
               query::printable(run), query::count_text(delivery.saved, "generation"),
               delivery.dropped);
  }
  return 0;
}

}  // namespace

Action define_recover(CLI::App& command) {
  const auto options = std::make_shared<RecoverOptions>();
  command.add_option("FILE", options->file, "The file that the run left")->required();
  add_store_options(command, options->store);
  add_json_flag(command, options->json);
  return [options] { return run_recover(*options); };
}

}  // namespace lastin::cli
