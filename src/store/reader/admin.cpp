#include "store/reader/admin.h"

#include <fmt/format.h>

#include "store/log/exchange.h"
#include "store/reader/catalogue.h"
#include "store/reader/status.h"
#include "store/writer/writer.h"

namespace lastin {

void refuse_taken_name(Channel& channel, const std::string& name, std::optional<RunId> own,
                       Nanos limit_ns) {
  Poll poll(channel, List{}, all_slots(channel.slots()));
  poll.hear_most(limit_ns);
  for (const auto& [id, run] : catalogue_so_far(poll).runs) {
    if (id == own || run.deleted || run.info.name != name) continue;
    throw BadInput(
        fmt::format("the store already has a run named {}; choose another name with "
                    "--run, or remove that one with `lastin delete`",
                    name));
  }
}

std::string publish(Channel& channel, const RunFacts& run, Nanos limit_ns) {
  Poll poll(channel, Write{{run}}, all_slots(channel.slots()));
  const auto has_it = [](const Poll::Voter& voter) {
    return voter.reply && voter.reply->problem.empty();
  };
  const bool done =
      poll.within(limit_ns, [&] { return std::ranges::count_if(poll.voters(), has_it) >= 2; });
  return done ? "" : poll.doubt(fmt::format("the change to run {}", run.info.name));
}

void delete_run(Channel& channel, const RunInfo& run) {
  // A large run takes a collector a while to erase.
  constexpr Nanos kLimit = 20 * kSecond;
  for (const BarrierStatus& barrier : read_status(channel, run.id).barriers) {
    if (!barrier.root_heard()) continue;
    throw BadInput(fmt::format("run {} is still recording; end it first", run.name));
  }
  const std::string doubt = publish(channel, {run, std::nullopt, true}, kLimit);
  if (!doubt.empty()) throw Unsure(doubt);
}

Delivery recover(Channel& channel, const Write& spool) {
  constexpr Nanos kStallLimit = 5 * kSecond;
  Writer writer(spool, channel.slots());
  const RunInfo& run = spool.runs[0].info;
  std::map<Slot, std::string> troubles;
  std::set<Slot> refusing;
  LocalTime deadline = channel.now() + kStallLimit;
  while (!writer.finished() && channel.now() < deadline) {
    for (const Outcome& outcome : exchange(writer, channel, deadline)) {
      const std::string name = channel.name(outcome.slot);
      const std::string& trouble = outcome.reply ? outcome.reply->problem : outcome.error;
      troubles.erase(outcome.slot);
      if (!trouble.empty()) troubles[outcome.slot] = fmt::format("{}: {}", name, trouble);
      if (outcome.refused && refusing.insert(outcome.slot).second && refusing.size() == kReplicas) {
        throw BadInput(fmt::format("collector {}: {}", name, trouble));
      }
    }
    deadline = std::max(deadline, writer.advanced_at() + kStallLimit);
  }
  if (writer.settled()) return writer.delivery();

  const Catalogue catalogue = read_catalogue(channel, run.id);
  if (catalogue.runs.contains(run.id) && catalogue.runs.at(run.id).deleted) {
    throw BadInput(fmt::format("run {} has been deleted; remove this file too", run.name));
  }
  if (troubles.empty() && catalogue.doubt.empty()) {
    throw BadInput(
        fmt::format("this store lacks the earlier records of run {}; give the --store "
                    "or --collectors that the run had",
                    run.name));
  }
  std::string all;
  for (const auto& [slot, trouble] : troubles) all += (all.empty() ? "" : "; ") + trouble;
  throw Unsure(
      fmt::format("too few collectors take the records ({}); keep the file, bring them "
                  "back and run this again",
                  all.empty() ? "still catching up" : all));
}

}  // namespace lastin
