// lastin verify
#include "store/verify.h"

#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/escape.h"
#include "query/json.h"
#include "query/words.h"
#include "store/catalogue.h"

namespace lastin::cli {
namespace {

struct VerifyOptions {
  StoreAddress store;
  std::string run;
  bool json = false;
  bool repair = false;
};

constexpr std::array kFlawWords{"unreachable", "behind", "damaged", "different"};

void print_verdicts_json(const Channel& channel, const Run& run, const Log& log,
                         const Verdicts& verdicts) {
  query::Json flaws = query::Json::array();
  for (const Flaw& flaw : verdicts.flaws) {
    flaws.push_back({{"collector", channel.name(flaw.slot)},
                     {"kind", kFlawWords[raw(flaw.kind)]},
                     {"generation", raw(flaw.at)},
                     {"detail", query::text_or_null(flaw.detail)}});
  }
  fmt::print("{}\n", query::dump({{"run", run.selector},
                                  {"barrier", log.info.name},
                                  {"generations", verdicts.generations},
                                  {"copies", verdicts.copies},
                                  {"ok", flaws.empty()},
                                  {"flaws", flaws}}));
}

void print_verdicts(const Channel& channel, const Run& run, const Log& log,
                    const Verdicts& verdicts) {
  const auto line = [](const std::string& text) { fmt::print("{}\n", query::printable(text)); };
  line(fmt::format("{} {}: {}, {} of {} copies whole and alike", run.selector, log.info.name,
                   query::count_text(verdicts.generations, "generation"), verdicts.copies,
                   kReplicas));
  for (const Flaw& flaw : verdicts.flaws) {
    line(fmt::format(
        "  {}: {}{}{}", channel.name(flaw.slot), kFlawWords[raw(flaw.kind)],
        flaw.kind == Flaw::Kind::unreachable ? "" : fmt::format(" at generation {}", raw(flaw.at)),
        flaw.detail.empty() ? "" : fmt::format(" ({})", flaw.detail)));
  }
}

// Running collectors repair what a check shows them, so check until nothing more gets better.
Verdicts verify_until_mended(Channel& channel, const Log& log, Unreachable& absent) {
  constexpr int kRounds = 10;
  const auto is_absent = [](const Flaw& flaw) { return flaw.kind == Flaw::Kind::unreachable; };
  Verdicts verdicts = verify(channel, log, absent);
  for (int left = kRounds; left > 0 && !std::ranges::all_of(verdicts.flaws, is_absent); --left) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    const Generation worst = std::ranges::min(verdicts.flaws, {}, &Flaw::at).at;
    verdicts = verify(channel, log, absent);
    const auto stuck = [&](const Flaw& flaw) { return flaw.at <= worst; };
    if (std::ranges::none_of(verdicts.flaws, stuck)) left = kRounds;
  }
  return verdicts;
}

int run_verify(const VerifyOptions& options) {
  const std::unique_ptr<Channel> channel = connect_to(options.store)();
  std::optional<Recording> collectors;
  if (options.repair) collectors.emplace(options.store);
  Listing<Run> runs = list_runs(read_catalogue(*channel, std::nullopt));
  if (!options.run.empty()) runs.items = {choose_run(runs, options.run)};
  Unreachable absent;
  std::array<std::size_t, kFlawWords.size()> flaws{};
  for (const Run& run : runs.items) {
    const Catalogue catalogue = read_catalogue(*channel, run.info.id);
    if (runs.doubt.empty()) runs.doubt = catalogue.doubt;
    for (const auto& [id, census] : catalogue.logs) {
      const Verdicts verdicts =
          (options.repair ? verify_until_mended : verify)(*channel, census.log(), absent);
      (options.json ? print_verdicts_json : print_verdicts)(*channel, run, census.log(), verdicts);
      for (const Flaw& flaw : verdicts.flaws) ++flaws[raw(flaw.kind)];
    }
  }
  if (runs.items.empty() && runs.doubt.empty() && !options.json)
    fmt::print("The store is empty.\n");

  const auto [unreachable, behind, damaged, different] = flaws;
  if (different > 0) {
    throw std::runtime_error(
        "replicas differ; empty the odd collector's folder and start it again");
  }
  if (behind + damaged > 0) {
    throw std::runtime_error(
        "some copies are damaged or incomplete; collectors mend them while "
        "they run, so check again soon, or for a --store folder add --repair");
  }
  if (!runs.doubt.empty()) throw Unsure(runs.doubt);
  if (unreachable > 0) throw Unsure("not every copy could be checked; bring the collectors back");
  return 0;
}

}  // namespace

Action define_verify(CLI::App& command) {
  const auto options = std::make_shared<VerifyOptions>();
  command.add_option("--run", options->run, "The run to check (default: all)")->type_name("NAME");
  command.add_flag("--repair", options->repair,
                   "Wait while the collectors mend what is found, starting a folder's own");
  add_store_options(command, options->store);
  add_json_flag(command, options->json);
  return [options] { return run_verify(*options); };
}

}  // namespace lastin::cli
