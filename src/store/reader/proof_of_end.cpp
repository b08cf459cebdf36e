#include "store/reader/proof_of_end.h"

#include <fmt/format.h>

#include <thread>

#include "store/reader/catalogue.h"
#include "store/reader/folder_channel.h"
#include "store/reader/job_store.h"
#include "store/writer/writer.h"

namespace lastin {
namespace {

// A writer sends again as soon as it has a reply, so however slow a disk is, it is heard by the
// third inspection.
constexpr int kInspections = 3;

BadInput still_recording(const RunInfo& run) {
  return BadInput(fmt::format("run {} is still recording; end it first", run.name));
}

enum class Hearing : std::uint8_t {
  heard,        // A heartbeat has come meanwhile.
  fell_silent,  // A collector has heard it stop, or has lost its connection.
  never_heard   // They have all started since, and a process that is suspended cannot reconnect.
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

// Whether any is still there after that long, be it suspended. It takes over a second to be sure
// that one was killed.
bool has_collectors(const JobFolder& job, Nanos patience_ns) {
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

bool has_launchers_note(const JobFolder& job) {
  return job.manifest().value_or(Manifest{}).run.has_launchers_note();
}

// For a job whose collectors show nothing any more.
void require_sign_of_end(const JobFolder& job, const RunInfo& run, Vouched vouched) {
  const Fate fate = job.fate();
  if (fate == Fate::gone || has_launchers_note(job) || JobStore(job).survey().ended) return;
  if (fate == Fate::alive) throw still_recording(run);
  if (vouched == Vouched::yes) return;
  throw Unsure(fmt::format(
      "this machine cannot tell whether the job of run {} was killed or is suspended; "
      "run this where its collectors ran, or if the job is gone, `delete --force` it or remove {}",
      run.name, job.dir.string()));
}

}  // namespace

void require_end(Channel& channel, const RunInfo& run, Vouched vouched) {
  const Catalogue catalogue = read_catalogue(channel, run.id);
  const auto known = catalogue.runs.find(run.id);
  const auto closed = [](const auto& log) { return log.second.progress().closed; };
  const bool all_closed = !catalogue.logs.empty() && std::ranges::all_of(catalogue.logs, closed);
  // A note alone is no proof, since a job can outlive the command that started it.
  if (all_closed && known != catalogue.runs.end() && known->second.has_launchers_note()) return;
  const Hearing hearing = listen_for(channel, run);
  if (hearing == Hearing::heard) throw still_recording(run);
  if (hearing == Hearing::fell_silent || vouched == Vouched::yes) return;
  if (known != catalogue.runs.end() && known->second.note) return;
  if (!catalogue.doubt.empty()) throw Unsure(catalogue.doubt);
  if (known == catalogue.runs.end() || all_closed) return;
  throw Unsure(
      fmt::format("the collectors have not heard from run {} since they started, and cannot tell "
                  "whether it was killed or is suspended; if you know that it is gone, add --force",
                  run.name));
}

void require_end(const JobFolder& job, const RunInfo& run, Vouched vouched) {
  // A killed collector's status counts for 4 s, and one that is left alone lingers for 2.4 s.
  if (has_collectors(job, 5 * kSecond)) throw still_recording(run);
  require_sign_of_end(job, run, vouched);
}

void require_idle(const JobFolder& job, const RunInfo& run) {
  if (job.is_running() || has_collectors(job, 2 * kSecond)) {
    throw BadInput(fmt::format("{} is still being recorded into, and mended by its collectors",
                               job.dir.string()));
  }
  require_sign_of_end(job, run, Vouched::no);
}

}  // namespace lastin
