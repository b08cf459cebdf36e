// lastin recover
#include <fmt/format.h>

#include <fstream>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/read/escape.h"
#include "query/read/json.h"
#include "query/read/words.h"
#include "store/log/socket_channel.h"
#include "store/reader/admin.h"
#include "store/reader/store_channel.h"
#include "store/writer/spool.h"

namespace lastin::cli {
namespace {

struct RecoverOptions {
  StoreAddress store;
  std::filesystem::path file;
  bool json = false;
};

Write read_spool(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes(kSpoolMagic.size(), '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(bytes.size()));
  try {
    if (!file && !file.eof()) throw Malformed(std::generic_category().message(errno));
    if (bytes == kSpoolMagic) bytes.append(std::istreambuf_iterator(file), {});
    return decode_spool(bytes);
  } catch (const Malformed& failure) {
    throw BadInput(
        fmt::format("cannot recover from {}: {}; give the .undelivered file that the "
                    "run named at its end",
                    path.string(), failure.what()));
  }
}

Delivery deliver(const Write& spool, const StoreAddress& store) {
  const JobFolder job = JobFolder::of(store.dir, spool.runs[0].info.id);
  if (store.collectors.empty() && job.exists()) {
    StoreChannel channel({store.dir}, StoreChannel::Role::deliverer);
    const Delivery delivery = recover(channel, spool);
    job.mark_recovered();
    return delivery;
  }
  const Recording recording(store);
  SocketChannel channel(recording.collectors(), recording.key());
  return recover(channel, spool);
}

int run_recover(const RecoverOptions& options) {
  const Write spool = read_spool(options.file);
  const Delivery delivery = deliver(spool, options.store);
  const std::string& run = spool.runs[0].info.name;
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
