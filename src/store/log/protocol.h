// What writers, readers and collectors ask a collector, and what it replies. A caller has one
// request under way with each collector, and any request may safely be repeated.
#pragma once

#include <variant>

#include "store/log/log.h"

namespace lastin {

inline constexpr std::uint8_t kProtocolVersion = 2;
// A message stops taking entries or summaries once it holds this much.
inline constexpr std::size_t kCarryBytes = 1U << 20;

// Grows at each start of a collector. Zero means that none is known.
enum class Incarnation : std::uint64_t {};

// What a collector's word is worth. Every reply carries one.
struct CollectorState {
  Slot slot{};
  std::vector<Incarnation> incarnations;  // By slot: its own, and the latest seen of the others.
  bool caught_up = false;                 // Until then, only its peers may use its replies.
  std::uint64_t heard = 0;                // A bit for each slot that it has caught up from.
  std::string host;
  // In a job on two hosts, a bit for each of the two slots that share one. They count as one copy.
  std::uint64_t twins = 0;
  // Standing collectors' hosts by slot, as their own list names them. Empty unless that matters.
  std::vector<std::string> slot_hosts;
  // Never sent. A reader has this from a database's file, which cannot show that it is old.
  bool may_be_old = false;

  // Whether a copy here and a copy there are two copies. If each knows the other's present
  // incarnation, then either one's successor must catch up on what both had.
  [[nodiscard]] bool counts_with(const CollectorState& other) const;
  // The same for one log, whose two copies must be on two hosts if its replicas are.
  [[nodiscard]] bool counts_with(const CollectorState& other, const Log& log) const;
  // Whether its "I don't have that" counts, for one log or for every log.
  [[nodiscard]] bool sure_of(const Log& log) const;
  [[nodiscard]] bool sure_of_all() const;
  // Nothing can be saved without it, since the other two are twins.
  [[nodiscard]] bool is_needed() const { return twins != 0 && (twins >> raw(slot) & 1) == 0; }
};

struct Parcel {
  Log log;
  // Consecutive. Those that the replica has are compared, and those after a gap are ignored.
  std::vector<Entry> entries;
};

struct Waiting {
  BarrierId barrier{};
  Generation open{};
  NodeSet missing;
};

// In a heartbeat, in place of a node: the run's launcher, or any of its processes that is still
// connected.
inline constexpr NodeId kLauncher{~0U};

// A writer's sign of life. Collectors keep it in memory only.
struct Heartbeat {
  RunId run{};
  NodeId node{};
  std::vector<Waiting> waiting;
  Silence silent;

  // The sender's own end of the connection, or 0. It lies among `waiting`, under an id that no
  // barrier has, so that collectors of version 0.1 take the message.
  [[nodiscard]] std::uint64_t origin() const;
  void set_origin(std::uint64_t origin);
};

// Replied to after a sync, with the log that it holds for each parcel, which may be another
// writer's. A collector takes a new log only if it has the run or is given it here.
struct Write {
  std::vector<RunFacts> runs;
  std::vector<Parcel> parcels;
  std::optional<Heartbeat> heartbeat;
};

struct ReadRange {
  LogId log;
  Generation from{};
  Generation end{};
};

// Gives each wanted log that the collector has, its run, and entries that overlap the range.
struct Read {
  std::vector<ReadRange> ranges;
};

// Gives every run without its hosts, or else one run with its hosts and logs.
struct List {
  std::optional<RunId> run;
  bool orphans = false;  // Those of all runs too, which takes a look at each log's entries.
};

inline constexpr std::uint64_t kMaxSummariesAsked = 256;
struct Summaries {
  LogId log;
  Block first;
  std::uint64_t count = 0;
};

// From a peer: gives the runs, and the logs that the two share, that have changed since `after`.
struct Changes {
  Slot asker{};
  Incarnation incarnation{};  // The asker's, which is noted before anything is served.
  Incarnation asked{};        // The one whose changes `after` counts.
  std::uint64_t after = 0;
};

// Gives heartbeats and health.
struct Inspect {
  std::optional<RunId> run;  // Whose collectors, where a channel has several sets. It is not sent.
};

using Request = std::variant<Write, Read, List, Summaries, Changes, Inspect>;

struct Slice {
  Log log;
  Extent extent;
  std::vector<Entry> entries;
  // The entries stop here because the next is damaged. If that is the first, later ones may come.
  std::optional<Generation> damaged_at;

  // The reply to a parcel that differs from what the replica holds. It acknowledges nothing.
  static Slice refusal(const Parcel& parcel) {
    return {parcel.log, Extent{parcel.log.info.first}, {}, parcel.log.info.first};
  }
  [[nodiscard]] bool refuses_parcel() const { return damaged_at.has_value(); }
};

struct Sighting {
  LogId log;
  Extent extent;
};

struct HeardHeartbeat {
  Heartbeat heartbeat;
  Nanos age_ns = 0;
};

struct Health {
  std::uint64_t runs = 0;
  std::uint64_t logs = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t logs_behind = 0;    // A peer has more of them.
  std::uint64_t damaged_spots = 0;  // Found, and not yet repaired.
  // The rest count from the collector's start.
  std::uint64_t generations_stored = 0;
  std::uint64_t entries_repaired = 0;
  std::uint64_t syncs = 0;
  std::uint64_t disk_failures = 0;
};

struct Reply {
  CollectorState state;
  // The disk has failed, or damage hides what it holds: whatever is absent here proves nothing.
  std::string problem;
  std::vector<RunFacts> runs;
  std::vector<Slice> slices;
  std::vector<StoredSummary> summaries;
  // For Changes, the next `after`. For Summaries, how many blocks were looked at.
  std::uint64_t cursor = 0;
  bool more = false;  // There are changes past the cursor.
  // In the answer to a query, only the last of the slices' run, if that has long been silent.
  std::vector<HeardHeartbeat> heartbeats;
  std::optional<Health> health;
  // Logs that have entries here, though the row of the log or of its run is gone.
  std::vector<LogId> orphans;
  // With slot_hosts: how far a collector on another host has been seen to hold the slices' logs.
  std::vector<Sighting> elsewhere;
  bool lacks_job = false;  // Never sent. A job's folder in this store could not be read.

  [[nodiscard]] const Slice* find(LogId log) const;
  [[nodiscard]] bool shows_damage() const;
};

// Whether a disk alone can answer it.
bool is_query(const Request& request);

std::string encode(const Request& request);
std::string encode(const Reply& reply);
// Safe on any bytes: they throw Malformed.
Request decode_request(std::string_view bytes);
Reply decode_reply(std::string_view bytes);

}  // namespace lastin
