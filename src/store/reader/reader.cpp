#include "store/reader/reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/places.h"
#include "store/reader/catalogue.h"
#include "store/reader/listed_logs.h"
#include "store/reader/replicas.h"
#include "store/reader/run_pattern.h"
#include "store/reader/status.h"

namespace lastin {
namespace {

constexpr Nanos kFollowPause = 50 * kMilli;
constexpr Nanos kFollowedSilence = 10 * kSecond;
// For the last collector's answer, which only the count of copies needs.
constexpr Nanos kGrace = 50 * kMilli;
constexpr std::size_t kMaxRemembered = 4096;
// A run's catalogue takes 2 KB for each of its barriers.
constexpr int kCataloguesAtOnce = 3;

}  // namespace

struct Reader::State {
  Connect connect;
  Places catalogues{kCataloguesAtOnce};
  std::mutex mutex;
  std::vector<std::unique_ptr<Channel>> idle;
  std::map<LogId, Generation> final_to;  // Before this, any one replica's word will do.
  std::map<LogId, Nanos> first_silence_ns;
  std::map<std::string, Run, std::less<>> listed;  // By NAME@ID, of the latest sure listing.
  std::uint64_t question = 0;                      // The latest,
  std::size_t open_questions = 0;
  std::map<RunId, std::shared_ptr<const Catalogue>> ended;  // and some that were read under it,
  std::size_t ended_logs = 0;                               // with so many logs in all.

  [[nodiscard]] std::uint64_t open_question() const { return open_questions > 0 ? question : 0; }

  void forget_ended() {
    ended.clear();
    ended_logs = 0;
  }

  std::shared_ptr<const Catalogue> recall(RunId run) {
    const std::lock_guard lock(mutex);
    const auto known = ended.find(run);
    return known != ended.end() ? known->second : nullptr;
  }

  std::shared_ptr<const Catalogue> catalogue_of(Channel& channel, RunId run) {
    if (auto known = recall(run)) return known;
    auto read = std::make_shared<const Catalogue>(read_catalogue(channel, run, kGrace));
    if (channel.question == 0 || !shows_clean_end(*read, run)) return read;
    const std::lock_guard lock(mutex);
    if (channel.question != open_question()) return read;
    if (ended_logs >= kMaxRemembered) forget_ended();
    ended_logs += read->logs.size() + 1;
    return ended[run] = std::move(read);
  }

  void note_listing(const Catalogue& all) {
    std::map<std::string, Run, std::less<>> runs;
    if (all.doubt.empty()) {
      for (Run& run : list_runs(all).whole()) runs.emplace(full_name(run.info), std::move(run));
    }
    const std::lock_guard lock(mutex);
    listed.swap(runs);
  }

  // With its note and its hosts as they are now. Nothing unless all is well with it.
  std::optional<Run> find_listed(std::string_view selector) {
    std::optional<Run> run;
    if (const std::lock_guard lock(mutex); listed.contains(selector))
      run = listed.find(selector)->second;
    if (!run) return std::nullopt;
    const std::lock_guard place(catalogues);
    const std::shared_ptr<const Catalogue> own = catalogue_of(*lease(), run->info.id);
    const auto facts = own->runs.find(run->info.id);
    if (!own->doubt.empty() || facts == own->runs.end() || facts->second.deleted ||
        facts->second.info.hosts.empty())
      return std::nullopt;
    return Run{facts->second.info, facts->second.note, std::move(run->selector)};
  }

  // A channel, for one thread until the result is destroyed.
  using Lease = std::unique_ptr<Channel, std::function<void(Channel*)>>;
  Lease lease() {
    const auto give_back = [this](Channel* channel) {
      const std::lock_guard lock(mutex);
      if (open_questions == 0) channel->rest();
      idle.emplace_back(channel);
    };
    Lease leased(nullptr, give_back);
    std::unique_lock lock(mutex);
    const std::uint64_t number = open_question();
    if (!idle.empty()) {
      leased.reset(idle.back().release());
      idle.pop_back();
    }
    lock.unlock();
    if (!leased) leased.reset(connect().release());
    leased->question = number;
    return leased;
  }

  Progress remember(Progress progress) {
    const std::lock_guard lock(mutex);
    if (final_to.size() >= kMaxRemembered) final_to.clear();
    Generation& end = final_to[progress.log.id];
    end = std::max(end, progress.end);
    return progress;
  }

  // The silence must have grown, since a host's clock that is behind gives one that stays the same.
  bool has_stayed_silent(const Progress& progress) {
    const std::lock_guard lock(mutex);
    if (!progress.silent_ns) return first_silence_ns.erase(progress.log.id), false;
    if (first_silence_ns.size() >= kMaxRemembered) first_silence_ns.clear();
    const Nanos first_ns =
        first_silence_ns.try_emplace(progress.log.id, *progress.silent_ns).first->second;
    return *progress.silent_ns - first_ns >= kFollowedSilence;
  }

  bool known_final(LogId log, Generation generation) {
    const std::lock_guard lock(mutex);
    const auto found = final_to.find(log);
    return found != final_to.end() && generation < found->second;
  }
};

Reason Progress::pending_reason() const {
  if (!doubt.empty()) throw Unsure(doubt);
  if (silent_ns) return {"run_silent", "the run is silent: its job is gone, suspended or cut off"};
  if (!over) return {"run_open", "it has not been triggered yet, or its record is on its way"};
  if (!incomplete.empty()) return {"run_incomplete", "the recording ends before it: " + incomplete};
  if (closed && failure.empty()) return {"run_ended", "the run ended before it"};
  if (closed) return {"run_failed", "the run ended before it: " + failure};
  return {"run_failed", "the run ended before it was saved: " + failure};
}

Reader::Reader(Connect connect) : state_(std::make_unique<State>()) {
  state_->connect = std::move(connect);
}

Reader::~Reader() = default;

Reader::Question::Question(Reader& reader) : reader_(reader) {
  State& state = *reader_.state_;
  const std::lock_guard lock(state.mutex);
  ++state.question;
  ++state.open_questions;
  state.forget_ended();
}

Reader::Question::~Question() {
  State& state = *reader_.state_;
  const std::lock_guard lock(state.mutex);
  if (--state.open_questions > 0) return;
  state.forget_ended();
  std::ranges::for_each(state.idle, &Channel::rest);
}

StoreListing<Run> Reader::runs() {
  const Catalogue all = read_catalogue(*state_->lease(), std::nullopt);
  state_->note_listing(all);
  return list_runs(all, all.may_lack_runs);
}

Run Reader::find_run(std::string_view selector) {
  std::optional<Run> known = state_->find_listed(selector);
  return known ? std::move(*known) : list_and_choose(selector);
}

Run Reader::list_and_choose(std::string_view selector) {
  // A newer run may be hidden, and an answer about the wrong run is a wrong answer.
  std::string doubt;
  const Catalogue all = read_catalogue(*state_->lease(), std::nullopt);
  state_->note_listing(all);
  const std::vector<Run> seen = list_runs(all).at_least(doubt);
  if (selector.empty() && !doubt.empty()) throw Unsure(doubt + ", or name the run with --run");
  Run run = choose_run({seen, doubt}, selector);
  if (all.may_lack_runs && selector != full_name(run.info))
    throw Unsure(fmt::format("{}, or name the run as {}", doubt, full_name(run.info)));
  // Answers name hosts and must be the same bytes every time, so if the first replies lack them,
  // the last collector is waited for.
  const auto has_hosts = [](const Reply& reply) {
    return !reply.runs.empty() && !reply.runs[0].info.hosts.empty();
  };
  const std::lock_guard place(state_->catalogues);
  const auto channel = state_->lease();
  Catalogue details = search_catalogue(*channel, run.info.id, has_hosts);
  if (details.runs.empty() || details.runs.begin()->second.info.hosts.empty()) {
    details = read_catalogue(*channel, run.info.id, 4 * kSecond);
  }
  if (details.runs.empty()) throw Unsure("no collector that holds the run answers; try again");
  run.info.hosts = details.runs.begin()->second.info.hosts;
  if (run.info.hosts.empty() && !details.damaged_hosts.empty()) {
    throw Unsure(
        fmt::format("the names of the hosts of run {} are damaged on every collector that answers",
                    run.selector));
  }
  return run;
}

std::optional<std::uint64_t> Reader::final_state(RunId run) {
  const std::lock_guard place(state_->catalogues);
  const std::shared_ptr<const Catalogue> catalogue = state_->catalogue_of(*state_->lease(), run);
  if (!shows_clean_end(*catalogue, run)) return std::nullopt;
  std::string state = to_hex(run) + catalogue->runs.at(run).note.value_or("");
  for (const auto& [id, quorum] : catalogue->logs)
    state += fmt::format(" {}:{}", raw(id.barrier), raw(quorum.final_end()));
  return hash_name(state);
}

StoreListing<Progress> Reader::logs(RunId run, bool (Log::*wanted)() const) {
  const std::lock_guard place(state_->catalogues);
  const auto channel = state_->lease();
  const std::shared_ptr<const Catalogue> catalogue = state_->catalogue_of(*channel, run);
  std::vector<Progress> found = survey_listed(*channel, *catalogue, wanted);
  for (Progress& progress : found) progress = state_->remember(std::move(progress));
  std::ranges::sort(
      found, {}, [](const Progress& p) -> const auto& { return p.log.info.name; });
  return {std::move(found), catalogue->doubt};
}

Log Reader::find_barrier(const Run& run, std::string_view name) {
  const auto has_it = [&](const Reply& reply) {
    return std::ranges::any_of(reply.slices, [&](const Slice& s) {
      return s.log.info.name == name && s.extent.generations_end() > s.log.info.first;
    });
  };
  if (const auto known = state_->recall(run.info.id)) return choose_barrier(*known, run, name);
  const std::lock_guard place(state_->catalogues);
  return choose_barrier(search_catalogue(*state_->lease(), run.info.id, has_it), run, name);
}

Progress Reader::progress(const Log& log) {
  if (const auto known = state_->recall(log.id.run); known && known->logs.contains(log.id)) {
    const Quorum& quorum = known->logs.at(log.id);
    if (quorum.log() == log && !quorum.in_doubt()) return state_->remember(quorum.progress());
  }
  return state_->remember(survey(*state_->lease(), log));
}

Progress Reader::wait_for(const Log& log, Generation generation, Nanos timeout_ns) {
  const auto channel = state_->lease();
  for (const LocalTime start = channel->now();;) {
    Progress progress = state_->remember(survey(*channel, log));
    // A launcher may leave its note while the root, on another host, still writes.
    if (progress.over && !progress.closed) {
      const bool writes = is_root_heard(*channel, log);
      progress = state_->remember(survey(*channel, log));
      progress.over = progress.closed || !writes;
    }
    progress.over = state_->has_stayed_silent(progress) || progress.over;
    const LocalTime asked = channel->now();
    const bool over = progress.over && progress.doubt.empty();
    if (generation < progress.end || over || asked - start >= timeout_ns) return progress;
    const LocalTime again = asked + std::min(kFollowPause, timeout_ns - (asked - start));
    while (channel->now() < again) channel->wait(again);
  }
}

std::optional<Entry> Reader::entry(const Log& log, Generation generation) {
  if (generation < log.info.first) {
    throw BadInput(fmt::format("barrier {} starts at generation {}; ask for that or a later one",
                               log.info.name, raw(log.info.first)));
  }
  const auto channel = state_->lease();
  if (!state_->known_final(log.id, generation)) {
    const Progress progress = state_->remember(survey(*channel, log, generation));
    if (generation >= progress.end) {
      if (!progress.doubt.empty()) throw Unsure(progress.doubt);
      return std::nullopt;
    }
  }
  return std::move(fetch(*channel, log, generation, generation + 1)[0]);
}

void Reader::read(const Log& log, Generation from, Generation end, const Visit& visit) {
  for (from = std::max(from, log.info.first); from < end;) {
    const std::vector<Entry> entries = fetch(*state_->lease(), log, from, end);
    for (const Entry& entry : entries) {
      if (entry.kind == EntryKind::closing) return;
      visit(entry);
      from = entry.end();
    }
  }
}

std::vector<InterimPiece> Reader::interim(const Log& totals) {
  return fetch_interim(*state_->lease(), totals);
}

std::vector<StoredSummary> Reader::summaries(const Log& log, Block first, std::uint64_t count) {
  const auto channel = state_->lease();
  std::vector<StoredSummary> found;
  while (count > 0) {
    std::optional<Reply> reply = fetch(*channel, log, Summaries{log.id, first, count});
    if (!reply) break;
    std::ranges::move(reply->summaries, std::back_inserter(found));
    first.index += reply->cursor;
    count -= std::min(count, reply->cursor);
  }
  return found;
}

}  // namespace lastin
