#include "scenario.h"

#include <fmt/format.h>

#include "faults.h"
#include "record/batch.h"
#include "store/reader/admin.h"
#include "store/reader/reader.h"
#include "store/reader/verify.h"
#include "store/writer/spool.h"

namespace lastin::store_sim {
namespace {

constexpr Nanos kLength = 14 * kSecond;
constexpr Nanos kTick = 80 * kMilli;
constexpr std::size_t kReaders = 12;

class Scenario {
 public:
  Scenario(std::uint64_t seed, Counts& counts, std::ostream* out)
      : counts_(counts),
        gentle_(seed % 3 == 0),
        cluster_(seed, seed % 5 == 0 ? 4 + seed / 5 % 4 : kReplicas),
        network_(cluster_.network),
        history_(network_, out),
        end_(network_.now() + kLength),
        faults_(cluster_, history_, counts, gentle_, end_) {
    history_.may_drop = !gentle_;
    for (auto runs = 1 + network_.below(3); runs > 0; --runs) start_run();
    while (readers_.size() < kReaders) {
      readers_.emplace_back(
          [this, place = cluster_.new_place()] { return cluster_.connect(place); });
    }
    network_.after_each_event = [this] { note_confirmations(); };
  }

  void play() {
    while (network_.now() < end_) {
      network_.run(network_.now() + static_cast<Nanos>(network_.below(60 * kMilli)));
      read_something();
    }
    faults_.mend();
    const std::unique_ptr<Channel> channel = cluster_.connect(cluster_.new_place());
    for (const std::string& file : spools_) {
      counts_.recovered += recover(*channel, decode_spool(file)).saved;
      if (network_.one_in(2)) recover(*channel, decode_spool(file));
    }
    network_.run(network_.now() + 2 * kSecond);
    for (auto& [id, facts] : history_.logs) read_back(*channel, facts);
  }

 private:
  struct Source {
    LogId log;
    WriterProcess* process;
    std::uint64_t most_a_tick;
    Generation confirmed{};
    std::deque<std::pair<LocalTime, Generation>> unconfirmed;
  };

  void start_run() {
    const RunInfo run{RunId{network_.random()}, fmt::format("run{}", cluster_.writers.size()), 0,
                      1};
    const std::size_t buffer = gentle_ ? 65'536 : std::array{1, 20, 300, 65'536}[network_.below(4)];
    WriterProcess& process = cluster_.add_writer(run, buffer);
    for (auto barriers = 1 + network_.below(3); barriers > 0; --barriers) {
      const LogId id{run.id, BarrierId{network_.random()}};
      const Generation first{std::array{0ULL, 1000ULL, 16'000ULL, 1ULL << 62}[network_.below(4)]};
      const BarrierInfo info{fmt::format("barrier{}", barriers), {}, {}, first};
      process.writer.open(id.barrier, info);
      history_.opened({id, info, place(id, cluster_.hosts)});
      sources_.push_back({id, &process, network_.one_in(4) ? 24U : 3U, first});
    }
    const bool crashes = !gentle_ && network_.one_in(4);
    if (crashes) crashed_.insert(run.id);
    tick(process, end_ - static_cast<Nanos>(network_.below(kLength / 2)), crashes);
  }

  void tick(WriterProcess& process, LocalTime stop, bool crashes) {
    if (network_.now() >= stop) return crashes ? process.die() : finish(process);
    for (Source& source : sources_) {
      if (source.process != &process) continue;
      const History::Facts& facts = history_.logs.at(source.log);
      for (auto count = network_.below(source.most_a_tick); count > 0; --count) {
        const bool dropped = network_.one_in(40);
        if (dropped) process.writer.drop(source.log.barrier, facts.triggered, 1, "a node died");
        if (!dropped)
          process.writer.append(source.log.barrier, record_for(source.log, facts.triggered));
        history_.triggered(source.log, dropped);
      }
      source.unconfirmed.emplace_back(network_.now(), facts.triggered);
      while (!source.unconfirmed.empty() && source.unconfirmed[0].second <= source.confirmed) {
        source.unconfirmed.pop_front();
      }
      history_.require(!gentle_ || source.unconfirmed.empty() ||
                           network_.now() - source.unconfirmed[0].first < kSecond,
                       "records are saved within a second");
    }
    process.writer.seal();
    process.step();
    network_.after(kTick, [=, this, &process] { tick(process, stop, crashes); });
  }

  void finish(WriterProcess& process) {
    process.writer.close_all();
    process.step();
    network_.after(2 * kSecond, [this, &process] {
      process.die();
      history_.require(!gentle_ || process.writer.settled(), "nothing is left undelivered");
      if (!process.writer.settled()) spools_.push_back(encode_spool(process.writer.spool()));
    });
  }

  void note_confirmations() {
    for (Source& source : sources_) {
      const Log& log = history_.logs.at(source.log).log;
      const auto end = source.process->writer.confirmed(source.log.barrier);
      const Generation confirmed = end.value_or(history_.logs.at(source.log).triggered);
      if (confirmed == source.confirmed) continue;
      source.confirmed = confirmed;
      history_.confirmed(source.log, confirmed);
      require_two_copies(log, confirmed);
    }
  }

  // A lost disk counts as the one crash until its collector has caught up.
  void require_two_copies(const Log& log, Generation end) {
    const auto holds = [&](Slot slot) {
      const Scan<Replica> found = Archive(cluster_.collectors[raw(slot)].disk).replica(log.id);
      if (!found.items.empty() && found.items[0].extent.end >= end) return true;
      return faults_.bereft() == raw(slot) && !cluster_.collectors[raw(slot)].recovered();
    };
    history_.require(end == log.info.first || std::ranges::count_if(log.replicas, holds) >= 2,
                     "what is final is on two disks");
  }

  void read_something() {
    const std::size_t who = network_.below(kReaders);
    Reader& reader = readers_[who];
    const History::Facts& facts = history_.logs.at(sources_[network_.below(sources_.size())].log);
    const Log& log = facts.log;
    const History::Call call = history_.begin(who, log.id);
    const std::uint64_t back = network_.below(network_.one_in(3) ? 2000 : 12);
    const Generation near =
        log.info.first + (std::max(facts.triggered - log.info.first, back) - back);
    ++counts_.reads;
    try {
      if (network_.one_in(2)) {
        const std::optional<Entry> entry = reader.entry(log, near);
        if (entry)
          history_.require(entry->first <= near && near < entry->end(), "it is the one asked for");
        if (entry) history_.got(call, log.id, *entry);
        if (!entry) history_.pending(call, log.id, near);
        counts_.pending += entry ? 0 : 1;
      } else {
        list(reader, call, log, network_.one_in(2) ? reader.progress(log) : find(reader, log),
             near);
      }
    } catch (const Unsure& unsure) {
      ++counts_.unsure;
      history_.unsure(call, log.id);
      history_.require(!gentle_, fmt::format("one fault leaves readers sure: {}", unsure.what()));
    } catch (const NotFound&) {
      history_.pending(call, log.id, log.info.first);
    }
    require_two_copies(log, facts.promised);
  }

  // By way of the catalogue.
  static Progress find(Reader& reader, const Log& log) {
    std::string doubt;
    const std::vector<Run> runs = reader.runs().at_least(doubt);
    const auto is_it = [&](const Run& run) { return run.info.id == log.id.run; };
    if (std::ranges::none_of(runs, is_it)) {
      if (!doubt.empty()) throw Unsure(doubt);
      throw NotFound("no such run");
    }
    const StoreListing<Progress> barriers = reader.barriers(log.id.run);
    for (const Progress& progress : barriers.at_least(doubt)) {
      if (progress.log == log) return progress;
    }
    if (!barriers.is_whole()) throw Unsure(doubt);
    throw NotFound("no such barrier");
  }

  void read(Reader& reader, const History::Call& call, const Log& log, Generation from,
            Generation end) {
    reader.read(log, from, end, [&](const Entry& entry) {
      history_.require(entry.first <= from && from < entry.end(), "a list has no gap or disorder");
      history_.got(call, log.id, entry);
      from = entry.end();
    });
    history_.require(from >= end, "a list reaches its end");
  }

  void list(Reader& reader, const History::Call& call, const Log& log, const Progress& progress,
            Generation from) {
    history_.confirmed(log.id, progress.end);
    read(reader, call, log, from, progress.end);
    if (!progress.doubt.empty()) throw Unsure(progress.doubt);
    history_.pending(call, log.id, progress.end);
  }

  void read_back(Channel& channel, const History::Facts& facts) {
    const Log& log = facts.log;
    Reader& reader = readers_[0];
    const History::Call call = history_.begin(0, log.id);
    const Progress progress = reader.progress(log);
    const bool crashed = crashed_.contains(log.id.run);
    std::set<Generation> ruins;
    try {
      list(reader, call, log, progress, log.info.first);
    } catch (const Unsure&) {
      // Any other writer has delivered what was ruined again.
      ruins = faults_.ruined(log.id);
      if (!crashed || ruins.empty()) throw;
      history_.require(faults_.has_three_copies_but_for_ruins(log, progress.end),
                       "all but what was ruined has three copies again");
      Generation from = log.info.first;
      for (const Generation ruined : ruins)
        read(reader, call, log, std::exchange(from, ruined + 1), std::min(ruined, progress.end));
      list(reader, call, log, progress, from);
    }
    history_.require(crashed || (progress.closed && progress.end == facts.triggered),
                     "after recovery every generation is saved or dropped");
    Unreachable unreachable;
    const VerifyResult verified = verify(channel, log, unreachable);
    history_.require(verified.copies == (ruins.empty() ? kReplicas : 0),
                     "there are three whole copies again, or none if an entry is ruined");
    for (const Flaw& flaw : verified.flaws) {
      history_.require(flaw.kind == Flaw::Kind::damaged && ruins.contains(flaw.at),
                       "a copy's flaw is what was ruined");
    }

    std::map<Block, Summary> summaries;
    std::uint64_t dropped = 0;
    for (const auto& [first, entry] : facts.seen) {
      dropped += entry.kind == EntryKind::dropped ? entry.count : 0;
      for (Generation generation = first; generation < entry.end(); ++generation) {
        for (const Block block : {Block::holding(generation, 0), Block::holding(generation, 1)}) {
          const auto is_in_it = [&](Generation ruin) {
            return block.first() <= ruin && ruin <= block.last();
          };
          if (block.last() >= progress.end || std::ranges::any_of(ruins, is_in_it)) continue;
          Summary& summary = summaries.try_emplace(block, block).first->second;
          if (entry.kind == EntryKind::batch) summary.add(record_for(log.id, generation));
          if (entry.kind == EntryKind::dropped) summary.add_dropped(generation, generation);
        }
      }
    }
    history_.require(progress.dropped == dropped, "the counts are those of the entries");
    for (const auto& [block, summary] : summaries) {
      for (const StoredSummary& stored : reader.summaries(log, block, 1)) {
        history_.require(Summary::decode(stored.bytes) == summary, "a summary is of its entries");
      }
      for (const Slot slot : log.replicas) {
        history_.require(
            Archive(cluster_.collectors[raw(slot)].disk).summary(log.id, block).has_value(),
            "every replica has every summary");
      }
    }
    counts_.saved += progress.saved;
    counts_.dropped += progress.dropped;
  }

  Counts& counts_;
  bool gentle_;
  Cluster cluster_;
  Network& network_;
  History history_;
  LocalTime end_;
  Faults faults_;
  std::deque<Source> sources_;
  std::deque<Reader> readers_;
  std::set<RunId> crashed_;
  std::vector<std::string> spools_;
};

}  // namespace

void play(std::uint64_t seed, Counts& counts, std::ostream* history) {
  Scenario(seed, counts, history).play();
}

}  // namespace lastin::store_sim
