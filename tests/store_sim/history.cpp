#include "history.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "record/batch.h"

namespace lastin::store_sim {

Record record_for(LogId log, Generation generation) {
  const std::uint64_t hash =
      hash_name(fmt::format("{} {} {}", raw(generation), raw(log.run), raw(log.barrier)));
  Record record{generation};
  record.duration_ns = static_cast<Nanos>(hash >> 30);
  record.ready_last = static_cast<NodeId>(hash % 4096);
  // Some bulk, so that rows get packed and messages get full.
  const std::string source(hash % 8 == 0 ? hash % 4000 : 0, static_cast<char>(hash >> 8));
  record.chains.push_back({{Link{record.ready_last, Label("op", source)}}});
  return record;
}

void History::require(bool holds, const std::string& promise) const {
  if (!holds) throw Violation(fmt::format("at {} ms: {}", network_.now().ns / kMilli, promise));
}

void History::write(const char* event, LogId log, const nlohmann::ordered_json& fields) {
  nlohmann::ordered_json line{{"event", event}, {"ns", network_.now().ns}};
  if (logs.contains(log))
    line.update({{"run", to_hex(log.run)}, {"barrier", logs[log].log.info.name}});
  line.update(fields);
  *out_ << line << '\n';
}

void History::fault(const std::string& what) {
  if (out_ != nullptr) write("fault", {}, {{"what", what}});
}

void History::opened(const Log& log) { logs[log.id] = {log, log.info.first, log.info.first}; }

void History::triggered(LogId log, bool dropped) {
  Facts& facts = logs.at(log);
  if (dropped) facts.dropped_at_source.insert(facts.triggered);
  if (out_ != nullptr) {
    write("triggered", log,
          {{"generation", raw(facts.triggered)},
           {"duration_ns",
            dropped ? nlohmann::ordered_json()
                    : nlohmann::ordered_json(record_for(log, facts.triggered).duration_ns)}});
  }
  ++facts.triggered;
}

void History::confirmed(LogId log, Generation end) {
  Facts& facts = logs.at(log);
  require(end <= facts.triggered, "only what has triggered is final");
  if (end <= facts.promised) return;
  facts.promised = end;
  if (out_ != nullptr) write("final", log, {{"end", raw(end)}});
}

History::Call History::begin(std::size_t reader, LogId log) const {
  return {reader, network_.now(), logs.at(log).promised};
}

void History::got(const Call& call, LogId log, const Entry& entry) {
  Facts& facts = logs.at(log);
  const bool saved = entry.kind == EntryKind::batch;
  const auto [seen, is_new] = facts.seen.try_emplace(entry.first, entry);
  require(seen->second == entry, "what is saved or dropped never changes");
  require(seen == facts.seen.begin() || std::prev(seen)->second.end() <= entry.first,
          "entries do not overlap");
  require(std::next(seen) == facts.seen.end() || entry.end() <= std::next(seen)->first,
          "entries do not overlap");
  confirmed(log, entry.end());
  if (!is_new && out_ == nullptr) return;

  const std::vector<Record> records = saved ? decode_batch(entry.bytes) : std::vector<Record>();
  require(saved ? records.size() == entry.count : !entry.bytes.empty(),
          "an entry has its records, or a reason");
  for (Generation generation = entry.first; generation < entry.end(); ++generation) {
    const bool given = !facts.dropped_at_source.contains(generation);
    const Record* record = saved ? &records[generation - entry.first] : nullptr;
    require(saved ? given && *record == record_for(log, generation) : may_drop || !given,
            saved ? "a saved record is what the writer was given" : "nothing is dropped");
    if (out_ == nullptr) continue;
    nlohmann::ordered_json line{{"reader", call.reader},
                                {"began_ns", call.began.ns},
                                {"generation", raw(generation)},
                                {"state", saved ? "saved" : "dropped"}};
    if (saved) line["duration_ns"] = record->duration_ns;
    if (!saved) line["reason"] = entry.bytes;
    write("read", log, line);
  }
}

void History::pending(const Call& call, LogId log, Generation generation) {
  if (out_ != nullptr) {
    write("read", log,
          {{"reader", call.reader},
           {"began_ns", call.began.ns},
           {"generation", raw(generation)},
           {"state", "pending"}});
  }
  require(generation >= call.promised, "what is final is never called pending");
}

void History::unsure(const Call& call, LogId log) {
  if (out_ == nullptr) return;
  write("read", log, {{"reader", call.reader}, {"began_ns", call.began.ns}, {"state", "unsure"}});
}

}  // namespace lastin::store_sim
