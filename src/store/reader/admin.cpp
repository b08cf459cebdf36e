#include "store/reader/admin.h"

#include <fmt/format.h>

#include <thread>

#include "store/collector/signs_of_life.h"
#include "store/log/exchange.h"
#include "store/reader/catalogue.h"
#include "store/reader/folder_channel.h"
#include "store/reader/job_store.h"
#include "store/writer/writer.h"

namespace lastin {
namespace {

// A large run takes a collector a while to erase, and an inspection waits for the disk too.
constexpr Nanos kSlowDiskLimit = 20 * kSecond;

// A writer sends again as soon as it has a reply, so however slow a disk is, it is heard by the
// third inspection.
constexpr int kInspections = 3;

BadInput still_recording(const RunInfo& run) {
  return BadInput(fmt::format("run {} is still recording; end it first", run.name));
}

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

// Before anything is written, or the run would be left open there.
void refuse_wrong_store(Channel& channel, const Write& spool) {
  const auto continues = [](const Parcel& parcel) {
    return !parcel.entries.empty() && parcel.entries[0].first > parcel.log.info.first;
  };
  if (std::ranges::none_of(spool.parcels, continues)) return;
  const Catalogue catalogue = read_catalogue(channel, spool.runs[0].info.id);
  if (catalogue.runs.empty() && catalogue.doubt.empty()) throw wrong_store(spool.runs[0].info);
}

enum class Hearing : std::uint8_t {
  heard,        // A heartbeat has come meanwhile.
  fell_silent,  // A collector has heard it stop, or has listened for kLongSilence.
  never_heard   // They have all just started, and a process that is suspended cannot reconnect.
};

// Throws Unsure.
Hearing listen_for(Channel& channel, const RunInfo& run) {
  struct Witness {
    bool asked = false;
    LocalTime asked_at;
    std::optional<LocalTime> first_reply_at;
    int replies = 0;
    bool sure = false;
    std::string error;
  };
  std::vector<Witness> witnesses(channel.slots());
  Hearing hearing = Hearing::never_heard;
  const LocalTime start = channel.now();
  while (std::ranges::count(witnesses, false, &Witness::sure) > 1) {
    const auto away = [](const Witness& one) { return !one.error.empty(); };
    if (channel.now() - start >=
        (std::ranges::count_if(witnesses, away) > 1 ? kSilence + kShortWait : kSlowDiskLimit)) {
      throw Unsure(
          fmt::format("too few collectors answer to tell whether run {} is still recording; bring "
                      "them back and ask again",
                      run.name));
    }
    for (const Slot slot : all_slots(channel.slots())) {
      Witness& witness = witnesses[raw(slot)];
      if (channel.busy(slot) || channel.now() < witness.asked_at + kHeartbeatPeriod / 4) continue;
      channel.send(slot, Inspect{run.id});
      witness.asked = true;
      witness.asked_at = channel.now();
    }
    for (const Outcome& outcome : channel.wait(channel.now() + kHeartbeatPeriod / 4)) {
      Witness& witness = witnesses[raw(outcome.slot)];
      if (!std::exchange(witness.asked, false)) continue;
      // A folder's collectors run for as long as any run records there.
      if (!outcome.reply && outcome.error != kNotRunning) {
        witness = {.asked_at = witness.asked_at, .error = outcome.error};
        continue;
      }
      witness.error.clear();
      const LocalTime since =
          *(witness.first_reply_at = witness.first_reply_at.value_or(channel.now()));
      const Reply reply = outcome.reply.value_or(Reply{});
      for (const HeardHeartbeat& heard : reply.heartbeats) {
        if (heard.heartbeat.run != run.id) continue;
        if (heard.age_ns < channel.now() - start) return Hearing::heard;
        hearing = Hearing::fell_silent;
      }
      witness.sure = ++witness.replies >= kInspections && witness.asked_at - since >= kSilence;
    }
  }
  return hearing;
}

void refuse_if_recording(Channel& channel, const RunInfo& run) {
  const Catalogue catalogue = read_catalogue(channel, run.id);
  const auto known = catalogue.runs.find(run.id);
  if (known != catalogue.runs.end() && known->second.has_launchers_note()) return;
  const Hearing hearing = listen_for(channel, run);
  if (hearing == Hearing::heard) throw still_recording(run);
  const auto closed = [](const auto& log) { return log.second.progress().closed; };
  if (hearing == Hearing::fell_silent || known == catalogue.runs.end() || known->second.note ||
      (!catalogue.logs.empty() && std::ranges::all_of(catalogue.logs, closed))) {
    return;
  }
  throw Unsure(
      fmt::format("the collectors have only just started, and cannot tell yet whether run {} is "
                  "still recording; ask again in {} s",
                  run.name, kLongSilence / kSecond));
}

void await_end_of_job(const JobFolder& job, const RunInfo& run) {
  const std::optional<Manifest> manifest = job.manifest();
  if (manifest && manifest->run.has_launchers_note()) return;
  // A killed collector's status counts for 4 s, and one that is left alone lingers for 2.4 s.
  if (job_is_alive(job, 5 * kSecond)) throw still_recording(run);
  const Fate fate = job.fate();
  if (fate == Fate::gone || JobStore(job).survey().ended) return;
  if (fate == Fate::alive) throw still_recording(run);
  throw Unsure(
      fmt::format("this machine cannot tell whether the job of run {} was killed or is suspended; "
                  "run this where its collectors ran, or if the job is gone, remove {}",
                  run.name, job.dir.string()));
}

// A writer that no collector has answered has had to guess which slots share a host.
Write with_true_places(Channel& channel, Write spool, Nanos limit_ns) {
  if (channel.slots() == kReplicas || spool.parcels.empty()) return spool;
  Poll poll(channel, List{spool.runs[0].info.id}, all_slots(channel.slots()));
  // In a list of another order, a collector's first answer only shows its place.
  poll.within(limit_ns, [&] {
    return std::ranges::all_of(poll.voters(), [](auto& one) { return one.reply.has_value(); });
  });
  const Catalogue catalogue = catalogue_so_far(poll);
  const auto sure = [](const Poll::Voter& voter) {
    return voter.reply && voter.reply->problem.empty();
  };
  for (Parcel& parcel : spool.parcels) {
    if (const auto known = catalogue.logs.find(parcel.log.id); known != catalogue.logs.end()) {
      parcel.log.replicas = known->second.log().replicas;
    } else if (std::ranges::all_of(poll.voters(), sure)) {
      const std::vector<std::string>& hosts = poll.voters()[0].reply->state.slot_hosts;
      if (is_placed_badly(parcel.log, hosts)) parcel.log.replicas = place(parcel.log.id, hosts);
    }
  }
  return spool;
}

}  // namespace

std::string publish(Channel& channel, const RunFacts& run, Nanos limit_ns, Write write,
                    const std::function<bool(Slot)>& awaited) {
  write.runs = {run};
  Poll poll(channel, with_true_places(channel, std::move(write), limit_ns),
            all_slots(channel.slots()));
  const auto has_it = [](const Poll::Voter& voter) {
    return voter.reply && voter.reply->problem.empty();
  };
  const bool done =
      poll.within(limit_ns, [&] { return std::ranges::count_if(poll.voters(), has_it) >= 2; });
  if (awaited) poll.hear_from(awaited, limit_ns - poll.waited_ns());
  return done ? "" : poll.doubt(fmt::format("the change to run {}", run.info.name));
}

bool job_is_alive(const JobFolder& job, Nanos patience_ns) {
  struct Watched {
    Nanos shown_at_unix_ns = 0;
    LocalTime since;
  };
  const LocalTime start = SocketChannel::steady_now();
  std::array<Watched, kReplicas> watched{};
  const auto has_left = [&](Slot slot) {
    return job.footprint(slot).value_or(Footprint{}).life == Footprint::Life::ended;
  };
  const auto has_ended = [&](Slot slot) {
    // Its clock may be behind, so it is also watched for a change.
    Watched& one = watched[raw(slot)];
    const Nanos shown_at = job.shown_at_unix_ns(slot);
    if (one.since == LocalTime{} || shown_at != one.shown_at_unix_ns)
      one = {shown_at, SocketChannel::steady_now()};
    const std::optional<Footprint> last = job.footprint(slot);
    if (!last || last->life != Footprint::Life::killed) return !last || has_left(slot);
    // One that has not shown anything yet may be just starting, unless the job is over.
    if (shown_at == 0 && std::ranges::any_of(all_slots(kReplicas), has_left)) return true;
    return !job.is_there(slot) && SocketChannel::steady_now() - one.since >= kSilence;
  };
  // A look can take over a second, so it counts from its start.
  LocalTime looked = start;
  while (!job.is_deserted() &&
         std::ranges::count_if(all_slots(kReplicas), has_ended) < std::ssize(watched)) {
    if (looked - start >= patience_ns) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    looked = SocketChannel::steady_now();
  }
  return false;
}

void delete_run(Channel& channel, const RunInfo& run) {
  refuse_if_recording(channel, run);
  const std::string doubt = publish(channel, {run, std::nullopt, true}, kSlowDiskLimit);
  if (!doubt.empty()) throw Unsure(doubt);
}

void delete_job(const JobFolder& job, const RunInfo& run) {
  await_end_of_job(job, run);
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
