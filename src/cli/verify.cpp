// lastin verify
#include "store/reader/verify.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/read/escape.h"
#include "query/read/json.h"
#include "query/read/words.h"
#include "store/collector/repair.h"
#include "store/reader/catalogue.h"
#include "store/reader/job_repair.h"
#include "store/reader/status.h"

namespace lastin::cli {
namespace {

struct VerifyOptions {
  StoreAddress store;
  std::string run;
  bool json = false;
  bool repair = false;
};

constexpr std::array kFlawWords{"unreachable", "behind", "damaged", "different"};

void print_result_json(const Channel& channel, const Run& run, const Log& log,
                       const VerifyResult& result) {
  query::Json flaws = query::Json::array();
  for (const Flaw& flaw : result.flaws) {
    flaws.push_back({{"collector", channel.name(flaw.slot)},
                     {"kind", kFlawWords[raw(flaw.kind)]},
                     {"generation", raw(flaw.at)},
                     {"detail", query::text_or_null(flaw.detail)}});
  }
  fmt::print("{}\n", query::dump({{"run", run.selector},
                                  {"barrier", log.info.name},
                                  {"generations", log.holds_pieces() ? 0 : result.generations},
                                  {"copies", result.copies},
                                  {"ok", flaws.empty()},
                                  {"flaws", flaws}}));
}

void print_result(const Channel& channel, const Run& run, const Log& log,
                  const VerifyResult& result) {
  const auto line = [](const std::string& text) { fmt::print("{}\n", query::printable(text)); };
  line(fmt::format(
      "{} {}: {}, {} of {} copies whole and alike", run.selector, log.info.name,
      query::count_text(result.generations, log.holds_pieces() ? "piece" : "generation"),
      result.copies, kReplicas));
  for (const Flaw& flaw : result.flaws) {
    line(fmt::format(
        "  {}: {}{}{}", channel.name(flaw.slot), kFlawWords[raw(flaw.kind)],
        flaw.kind == Flaw::Kind::unreachable ? "" : fmt::format(" at generation {}", raw(flaw.at)),
        flaw.detail.empty() ? "" : fmt::format(" ({})", flaw.detail)));
  }
}

// Running collectors repair what a check shows them, so check until nothing more gets better.
VerifyResult verify_until_mended(Channel& channel, const Log& log, Unreachable& absent) {
  constexpr int kRounds = 10;
  const auto is_absent = [](const Flaw& flaw) { return flaw.kind == Flaw::Kind::unreachable; };
  VerifyResult result = verify(channel, log, absent);
  for (int left = kRounds; left > 0 && !std::ranges::all_of(result.flaws, is_absent); --left) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    const Generation worst = std::ranges::min(result.flaws, {}, &Flaw::at).at;
    result = verify(channel, log, absent);
    const auto stuck = [&](const Flaw& flaw) { return flaw.at <= worst; };
    if (std::ranges::none_of(result.flaws, stuck)) left = kRounds;
  }
  return result;
}

Catalogue read_names(Channel& channel, RunId run, bool until_mended) {
  for (int left = until_mended ? 10 : 0;; --left) {
    Catalogue catalogue = read_catalogue(channel, run, kShortWait);
    if (left == 0 || catalogue.damaged_hosts.empty()) return catalogue;
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  }
}

// For as long as each goes on storing what it had missed. Those that were `just_started` may not
// answer until they have repaired their files, and are soon to meet.
void await_catching_up(Channel& channel, bool just_started) {
  constexpr Nanos kStallLimit = 20 * kSecond;
  std::map<std::string, std::uint64_t> syncs;
  for (LocalTime moved_at = channel.now(); channel.now() - moved_at < kStallLimit;) {
    bool waiting = false;
    for (const CollectorStatus& collector : inspect_collectors(channel)) {
      const std::optional<Reply>& reply = collector.reply;
      const bool ready =
          reply && (just_started ? reply->state.sure_of_all() : reply->state.caught_up);
      waiting = waiting || (reply ? !ready && reply->problem.empty()
                                  : just_started || collector.error == kSlowToAnswer);
      if (!reply || reply->state.caught_up || !reply->health) continue;
      if (std::exchange(syncs[collector.name], reply->health->syncs) != reply->health->syncs)
        moved_at = channel.now();
    }
    if (!waiting) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

// Asking makes running collectors look for their spare rows.
void await_names(Channel& channel) {
  for (int left = 10; left > 0 && !find_nameless(channel).empty(); --left)
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
}

// Empty if all have their names. With `only`, runs that are not among `runs` do not count.
std::string describe_nameless(Channel& channel, const std::vector<Run>& runs, bool only) {
  std::set<std::string> losses;
  for (const LogId log : find_nameless(channel)) {
    const auto run = std::ranges::find(runs, log.run, [](const Run& one) { return one.info.id; });
    if (run != runs.end()) {
      losses.insert("a barrier of run " + run->selector);
    } else if (!only) {
      losses.insert("run @" + to_hex(log.run));
    }
  }
  return fmt::format("{}", fmt::join(losses, ", "));
}

// A job needs none of the folder's collectors, which may be another user's.
bool names_a_job(Channel& channel, const StoreFolder& store, const std::string& run) try {
  return !run.empty() &&
         JobFolder::of(store.dir,
                       choose_run(list_runs(read_catalogue(channel, std::nullopt)), run).info.id)
             .exists();
} catch (const std::runtime_error&) {
  return false;
}

// Even a deleted run leaves its row.
bool was_emptied_by_damage(Channel& channel, const StoreFolder& store) {
  const auto was_repaired = [&](Slot slot) {
    return access((store.collector(slot) / kDamagedFile).c_str(), F_OK) == 0;
  };
  return std::ranges::count_if(all_slots(kReplicas), was_repaired) >= 2 &&
         read_catalogue(channel, std::nullopt).runs.empty();
}

int run_verify(const VerifyOptions& options) {
  const std::unique_ptr<Channel> channel = connect_to(options.store)();
  std::optional<Recording> collectors;
  const StoreFolder store{options.store.dir};
  const bool repairs_folder = options.repair && options.store.collectors.empty();
  std::exception_ptr unmended;  // One job must not keep the later ones from their repair.
  std::exception_ptr not_started;
  if (repairs_folder && store.has_disks() && !names_a_job(*channel, store, options.run)) {
    try {
      collectors.emplace(options.store);
    } catch (const BadInput&) {
      not_started = std::current_exception();
    }
  }
  if (options.repair) {
    await_catching_up(*channel, collectors.has_value());
    await_names(*channel);
  }
  std::string doubt;
  std::vector<Run> runs = list_runs(read_catalogue(*channel, std::nullopt)).at_least(doubt);
  if (!options.run.empty()) runs = {choose_run({runs, doubt}, options.run)};
  Unreachable absent;
  std::array<std::size_t, kFlawWords.size()> flaws{};
  std::set<std::string> badly_placed;
  for (const Run& run : runs) {
    std::vector<std::string> damaged_names;
    if (const JobFolder job = JobFolder::of(store.dir, run.info.id);
        options.store.collectors.empty() && job.exists()) {
      try {
        if (options.repair) repair_job(store, run.info.id);
        if (const std::optional<Manifest> manifest = job.manifest();
            !manifest || manifest->damaged) {
          damaged_names.push_back(job.manifest_file());
        }
      } catch (const std::runtime_error&) {
        if (!unmended) unmended = std::current_exception();
      }
    }
    const Catalogue catalogue = read_names(*channel, run.info.id, options.repair);
    for (const Slot slot : catalogue.damaged_hosts) {
      damaged_names.push_back(
          fmt::format("the list of run {}'s hosts on {}", run.selector, channel->name(slot)));
    }
    for (const std::string& name : damaged_names)
      fmt::print(stderr, "lastin: {} is damaged\n", query::printable(name));
    flaws[raw(Flaw::Kind::damaged)] += damaged_names.size();
    if (doubt.empty()) doubt = catalogue.doubt;
    for (const auto& [id, quorum] : catalogue.logs) {
      const VerifyResult result =
          (options.repair ? verify_until_mended : verify)(*channel, quorum.log(), absent);
      (options.json ? print_result_json : print_result)(*channel, run, quorum.log(), result);
      const std::vector<Quorum::Copy>& copies = quorum.copies();
      if (!copies.empty() && is_placed_badly(quorum.log(), copies[0].state.slot_hosts))
        badly_placed.insert(run.selector);
      for (const Flaw& flaw : result.flaws) ++flaws[raw(flaw.kind)];
    }
  }
  for (const std::string& run : badly_placed) {
    fmt::print(
        stderr,
        "lastin: run {} has barriers whose copies share a host, though there are enough hosts\n",
        query::printable(run));
  }
  const auto [unreachable, behind, damaged, different] = flaws;
  if (not_started && (behind + damaged > 0 || !doubt.empty())) std::rethrow_exception(not_started);
  if (unmended) std::rethrow_exception(unmended);
  if (const std::string lost = describe_nameless(*channel, runs, !options.run.empty());
      !lost.empty()) {
    throw std::runtime_error(fmt::format(
        "damage has taken the name of {} from every collector that answers, so its records cannot "
        "be read; run this with --repair, and if that fails, restore a collector's folder from a "
        "backup, or remove the run with `lastin "
        "delete`",
        lost));
  }
  if (options.store.collectors.empty() && was_emptied_by_damage(*channel, store)) {
    throw std::runtime_error(
        "damage has left no run that can be read; restore the store from a backup, or to go on "
        "without its runs, remove the collectors' damaged.db");
  }
  if (runs.empty() && doubt.empty() && !options.json) fmt::print("The store is empty.\n");

  if (different > 0) {
    throw std::runtime_error(
        "replicas differ; empty the odd collector's folder and start it again");
  }
  if (behind + damaged > 0) {
    throw std::runtime_error(
        "some copies are damaged or incomplete; collectors mend them while "
        "they run, so check again soon, or for a --store folder add --repair");
  }
  if (!doubt.empty()) throw Unsure(doubt);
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
