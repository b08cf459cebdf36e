#include "less_evidence/memory_store.h"

#include <utility>

#include "mpi_sim/kept_run.h"
#include "record/batch.h"
#include "store/log/channel.h"
#include "support/memory_redo_log.h"

namespace lastin::less_evidence {
namespace {

class MemoryChannel final : public Channel {
 public:
  MemoryChannel(const MemoryStore& store, const MemoryStore* other)
      : store_(store), other_(other) {}

  [[nodiscard]] std::size_t slots() const override { return kCollectors; }
  [[nodiscard]] std::string name(Slot slot) const override { return std::to_string(raw(slot)); }
  LocalTime now() override { return now_; }
  void send(Slot slot, const Request& request) override {
    due_.push_back(store_.down.contains(slot) ? Outcome{slot, {}, "connection refused"}
                                              : Outcome{slot, reply_to(slot, request)});
  }
  [[nodiscard]] bool busy(Slot slot) const override {
    return std::ranges::count(due_, slot, &Outcome::slot) > 0;
  }
  std::vector<Outcome> wait(LocalTime deadline) override {
    now_ = due_.empty() ? std::max(now_, deadline) : now_ + kMicro;
    return std::exchange(due_, {});
  }

 private:
  static Slice slice_of(const MemoryStore::TimedLog& log, Slot slot, Generation from,
                        Generation end) {
    Slice slice{log.log, {log.log.info.first}};
    const std::size_t lacking = log.behind == slot ? 2 : 0;
    for (const Entry& entry : std::span(log.entries).first(log.entries.size() - lacking)) {
      slice.extent.extend(entry);
      if (from < entry.end() && entry.first < end) slice.entries.push_back(entry);
    }
    return slice;
  }

  static std::vector<Entry> interim_of(const MemoryStore& store, Generation end) {
    std::map<std::uint64_t, const InterimPiece*, std::greater<>> latest;
    for (const auto& [sent, piece] : store.interim) latest[piece.slot] = &piece;
    std::vector<Entry> entries;
    for (const auto& [slot, piece] : latest) {
      if (kFirstInterim + slot < end && !piece->bytes.empty()) entries.push_back(entry_of(*piece));
    }
    return entries;
  }

  static void add_run(const MemoryStore& store, const Request& request, Reply& reply) {
    const auto* const list = std::get_if<List>(&request);
    const auto* const read = std::get_if<Read>(&request);
    const RunId run = store.run.info.id;
    if (list != nullptr && list->run.value_or(run) != run) return;
    reply.runs.push_back(store.run);
    if (store.silent_ns) reply.heartbeats = {{{run}, *store.silent_ns}};
    for (const MemoryStore::TimedLog& log : store.logs) {
      if (!log.log.lives_on(reply.state.slot)) continue;
      if (list != nullptr && list->run)
        reply.slices.push_back(slice_of(log, reply.state.slot, {}, {}));
      if (read == nullptr) continue;
      for (const ReadRange& range : read->ranges) {
        if (range.log != log.log.id) continue;
        reply.slices.push_back(slice_of(log, reply.state.slot, range.from, range.end));
        if (is_interim(log.log, range)) reply.slices.back().entries = interim_of(store, range.end);
      }
    }
  }

  [[nodiscard]] Reply reply_to(Slot slot, const Request& request) const {
    Reply reply{{slot, std::vector(kCollectors, Incarnation{1}), true, (1U << kCollectors) - 1}};
    if (const auto* summaries = std::get_if<Summaries>(&request)) reply.cursor = summaries->count;
    add_run(store_, request, reply);
    if (other_ != nullptr) add_run(*other_, request, reply);
    return reply;
  }

  const MemoryStore& store_;
  const MemoryStore* other_;
  LocalTime now_;
  std::vector<Outcome> due_;
};

// Scripted ranks have no program file in which an agent could look.
void refer_to_marks(MemoryStore& store) {
  for (MemoryStore::TimedLog& log : store.logs) {
    if (log.log.info.name != kFactsLog) continue;
    Facts first = decode_facts(log.entries.at(0).bytes);
    first.may_mark = NodeSet::of_range({}, NodeId{store.run.info.nodes - 1});
    log.entries[0].bytes = encode_facts(first);
  }
}

// They also name each statement's call apart.
void share_calls(MemoryStore& store) {
  const Label shared(std::string(kSharedFunction) + ":1 > MPI_Allreduce");
  const auto is_shared = [](std::string_view path) {
    return path.find(kSharedFunction) != path.npos;
  };
  const auto share = [&](Label& call) { call = is_shared(call.name()) ? shared : call; };
  std::set<std::uint64_t> hashes;
  const auto share_facts = [&](Facts facts) {
    for (std::string& path : facts.calls) {
      if (is_shared(path)) hashes.insert(hash_name(std::exchange(path, shared.name())));
    }
    for (CallCounts& counts : facts.counts) {
      for (auto& [hash, runs] : counts.runs)
        hash = hashes.contains(hash) ? hash_name(shared.name()) : hash;
    }
    return facts;
  };
  for (MemoryStore::TimedLog& log : store.logs) {
    for (Entry& entry : log.entries) {
      if (entry.kind == EntryKind::totals && log.log.info.name == kFactsLog)
        entry.bytes = encode_facts(share_facts(decode_facts(entry.bytes)));
      if (entry.kind != EntryKind::batch) continue;
      RecordColumns columns = decode_columns(entry.bytes);
      for (Place& place : columns.places) share(place.call);
      for (Record& record : columns.walked) share(record.call);
      entry.bytes = encode_columns(columns);
    }
  }
}

}  // namespace

void MemoryStore::TimedLog::keep_until(SimTime time) {
  sent.erase(std::ranges::upper_bound(sent, time), sent.end());
  entries.resize(sent.size());
}

MemoryStore MemoryStore::of(const mpi_sim::Scenario& scenario, mpi_sim::JobOptions options,
                            bool may_mark) {
  const mpi_sim::Execution execution(scenario);
  MemoryStore store{
      .run = {{RunId{1 + scenario.conditions.seed}, "model", 1, scenario.ranks, {}, true}},
      .end = execution.end()};
  store.run.note = kJobEnded;
  store.run.info.hosts.resize(scenario.hosts());
  for (std::uint32_t rank = 0; rank < scenario.ranks; ++rank) {
    HostInfo& host = store.run.info.hosts[scenario.host_of(rank)];
    host.name = "h" + std::to_string(scenario.host_of(rank));
    host.nodes.add(NodeId{rank});
  }

  // The scripted probe has no MPI_Init. Its first item is the making of the world.
  options.on_written = [also = options.on_written](std::uint32_t rank, timeline::Segment& segment) {
    segment.lifetime.began_ticks = segment.arrivals.at(0).ticks;
    if (also) also(rank, segment);
  };
  mpi_sim::KeptRun unused;
  mpi_sim::Collectors collectors(unused);
  MemoryRedoLog sealed;
  mpi_sim::Shipping shipping(store.run.info, {}, sealed, collectors);
  mpi_sim::Job job(execution, shipping, options);
  std::map<BarrierId, std::vector<SimTime>> sent;
  SimTime now;
  for (bool ended = false; !ended;) {
    now = now + 200 * kMilli;
    if (now > execution.end() + 600 * kSecond) throw std::logic_error("an agent never stopped");
    ended = job.run_until(now);
    if (ended) shipping.close_all();
    shipping.deliver([] {});
    for (const auto& [id, parcel] : collectors.logs()) sent[id].resize(parcel.entries.size(), now);
    for (const InterimPiece& piece : std::span(collectors.interim()).subspan(store.interim.size()))
      store.interim.emplace(now, piece);
  }
  const std::vector<std::string> hosts{"a", "b", "c", "d", "e"};
  for (const auto& [id, parcel] : collectors.logs()) {
    store.logs.push_back({parcel.log, parcel.entries, sent[id]});
    store.logs.back().log.replicas = place(parcel.log.id, hosts);
  }
  if (may_mark) refer_to_marks(store);
  if (std::ranges::count(scenario.step, kSharedFunction, &mpi_sim::Statement::function) > 0)
    share_calls(store);
  return store;
}

void MemoryStore::drop_between(SimTime from, SimTime to) {
  for (TimedLog& log : logs) {
    for (std::size_t i = 0; i < log.entries.size(); ++i) {
      Entry& entry = log.entries[i];
      if (entry.kind == EntryKind::batch && from <= log.sent[i] && log.sent[i] < to)
        entry = {EntryKind::dropped, entry.first, entry.count, "the buffer was full"};
    }
  }
}

void MemoryStore::rename(const std::string& name, RunId id) {
  run.info.name = name;
  run.info.id = id;
  run.info.started_unix_ns = static_cast<Nanos>(raw(id));
  for (TimedLog& log : logs) log.log.id.run = id;
}

MemoryStore MemoryStore::until(SimTime time, std::optional<std::string> note) const {
  MemoryStore earlier = *this;
  for (TimedLog& log : earlier.logs) log.keep_until(time);
  earlier.interim.erase(earlier.interim.upper_bound(time), earlier.interim.end());
  earlier.run.note = std::move(note);
  return earlier;
}

std::unique_ptr<Reader> MemoryStore::reader(const MemoryStore* other) const {
  return std::make_unique<Reader>(
      [this, other] { return std::make_unique<MemoryChannel>(*this, other); });
}

}  // namespace lastin::less_evidence
