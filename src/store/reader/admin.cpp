#include "store/reader/admin.h"

#include <fmt/format.h>

#include "store/log/exchange.h"
#include "store/reader/catalogue.h"
#include "store/reader/job_store.h"
#include "store/writer/writer.h"

namespace lastin {
namespace {

BadInput wrong_store(const RunInfo& run) {
  return BadInput(
      fmt::format("this store lacks the earlier records of run {}; give the --store or "
                  "--collectors that the run had",
                  run.name));
}

// A writer on a channel that may still owe replies to earlier questions.
struct LateWriter {
  Writer& writer;
  Channel& channel;
  std::set<Slot> asked;

  std::optional<Request> ask(Slot slot, LocalTime now) {
    if (channel.busy(slot)) return std::nullopt;
    std::optional<Request> request = writer.ask(slot, now);
    if (request) asked.insert(slot);
    return request;
  }
  void on_reply(Slot slot, const Reply& reply, LocalTime now) {
    if (asked.erase(slot) > 0) writer.on_reply(slot, reply, now);
  }
  void on_failure(Slot slot, LocalTime now) {
    if (asked.erase(slot) > 0) writer.on_failure(slot, now);
  }
  [[nodiscard]] LocalTime due() const { return std::max(writer.due(), channel.now() + kMilli); }
};

// Then its log has been stored.
bool continues(const Parcel& parcel) {
  return !parcel.entries.empty() && parcel.entries[0].first > parcel.log.info.first;
}

// Before anything is written, or the run would be left open there.
void refuse_wrong_store(Channel& channel, const Write& spool) {
  if (std::ranges::none_of(spool.parcels, continues)) return;
  const Catalogue catalogue = read_catalogue(channel, spool.runs[0].info.id);
  if (catalogue.runs.empty() && catalogue.doubt.empty()) throw wrong_store(spool.runs[0].info);
}

// A writer that no collector has answered has had to guess which slots share a host. It has
// sent no log that it placed so, and any one collector knows better. Throws Unsure if none answers.
Write with_true_places(Channel& channel, Write spool, Nanos limit_ns) {
  if (channel.slots() == kReplicas || spool.parcels.empty()) return spool;
  Poll poll(channel, List{spool.runs[0].info.id}, all_slots(channel.slots()));
  const auto answered = [](const Poll::Voter& voter) { return voter.reply.has_value(); };
  // In a list of another order, a collector's first answer only shows its place.
  poll.within(limit_ns, [&] { return std::ranges::all_of(poll.voters(), answered); });
  if (!poll.within(limit_ns, [&] { return std::ranges::any_of(poll.voters(), answered); }))
    throw Unsure(poll.doubt("where the run's records belong"));
  const Catalogue catalogue = catalogue_so_far(poll);
  const std::vector<std::string>& hosts =
      std::ranges::find_if(poll.voters(), answered)->reply->state.slot_hosts;
  for (Parcel& parcel : spool.parcels) {
    if (const auto known = catalogue.logs.find(parcel.log.id); known != catalogue.logs.end()) {
      parcel.log.replicas = known->second.log().replicas;
    } else if (!continues(parcel) && is_placed_badly(parcel.log, hosts)) {
      parcel.log.replicas = place(parcel.log.id, hosts);
    }
  }
  return spool;
}

}  // namespace

std::string publish(Channel& channel, const RunFacts& run, Nanos limit_ns, Write write,
                    const std::function<bool(Slot)>& awaited) {
  write.runs = {run};
  try {
    write = with_true_places(channel, std::move(write), limit_ns);
  } catch (const Unsure& doubt) {
    return doubt.what();
  }
  Poll poll(channel, std::move(write), all_slots(channel.slots()));
  const auto has_it = [](const Poll::Voter& voter) {
    return voter.reply && voter.reply->problem.empty();
  };
  const bool done =
      poll.within(limit_ns, [&] { return std::ranges::count_if(poll.voters(), has_it) >= 2; });
  if (awaited) poll.hear_from(awaited, limit_ns - poll.waited_ns());
  return done ? "" : poll.doubt(fmt::format("the change to run {}", run.info.name));
}

void delete_run(Channel& channel, const RunInfo& run, Vouched vouched) {
  require_end(channel, run, vouched);
  const std::string doubt = publish(channel, {run, std::nullopt, true}, kSlowDiskLimit);
  if (!doubt.empty()) throw Unsure(doubt);
}

void delete_job(const JobFolder& job, const RunInfo& run, Vouched vouched) {
  require_end(job, run, vouched);
  JobStore(job).add_facts({run, std::nullopt, true});
}

Delivery recover(Channel& channel, const Write& spool) {
  constexpr Nanos kStallLimit = 5 * kSecond;
  refuse_wrong_store(channel, spool);
  Writer writer(with_true_places(channel, spool, kLongWait), channel.slots());
  LateWriter late{writer, channel};
  const RunInfo& run = spool.runs[0].info;
  std::map<Slot, std::string> troubles;
  std::set<Slot> refusing;
  LocalTime deadline = channel.now() + kStallLimit;
  while (!writer.finished() && channel.now() < deadline) {
    for (const Outcome& outcome : exchange(late, channel, deadline)) {
      const std::string name = channel.name(outcome.slot);
      const std::string& trouble = outcome.reply ? outcome.reply->problem : outcome.error;
      // After a failure the writer first sends no entries, which even a full disk takes.
      if (outcome.reply && !outcome.reply->slices.empty()) troubles.erase(outcome.slot);
      if (!trouble.empty()) troubles[outcome.slot] = fmt::format("{}: {}", name, trouble);
      if (outcome.refused && refusing.insert(outcome.slot).second && refusing.size() == kReplicas) {
        throw BadInput(fmt::format("collector {}: {}", name, trouble));
      }
    }
    deadline = std::max(deadline, writer.advanced_at() + kStallLimit);
  }
  if (const std::vector<std::string> names = writer.take_disputed(); !names.empty()) {
    throw BadInput(fmt::format(
        "run {} had two writers of a barrier named {}, and the store holds the other's records",
        run.name, names[0]));
  }
  if (writer.settled()) return writer.delivery();

  const Catalogue catalogue = read_catalogue(channel, run.id);
  if (catalogue.runs.contains(run.id) && catalogue.runs.at(run.id).deleted) {
    throw BadInput(fmt::format("run {} has been deleted; remove this file too", run.name));
  }
  const auto leaves_gap = [&](const Parcel& parcel) {
    const auto held = catalogue.logs.find(parcel.log.id);
    const Generation end =
        held != catalogue.logs.end() ? held->second.top() : parcel.log.info.first;
    return !parcel.entries.empty() && parcel.entries[0].first > end;
  };
  if (catalogue.doubt.empty() && std::ranges::any_of(spool.parcels, leaves_gap))
    throw wrong_store(run);
  std::string all;
  for (const auto& [slot, trouble] : troubles) all += (all.empty() ? "" : "; ") + trouble;
  throw Unsure(
      fmt::format("too few collectors take the records ({}); keep the file, bring them "
                  "back and run this again",
                  all.empty() ? "still catching up" : all));
}

}  // namespace lastin
