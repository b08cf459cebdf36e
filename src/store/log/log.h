// What the store holds: runs, and for each barrier of a run a gapless, write-once log of entries.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "record/sink.h"
#include "store/log/summary.h"

namespace lastin {

// A collector's place in the list that the store was made with.
enum class Slot : std::uint8_t {};
inline constexpr std::size_t kMaxSlots = 64;
inline constexpr std::size_t kReplicas = 3;
using Replicas = std::array<Slot, kReplicas>;

struct LogId {
  RunId run{};
  BarrierId barrier{};
  auto operator<=>(const LogId&) const = default;
};

// Fixed by the writer before its first entry.
struct Log {
  LogId id;
  BarrierInfo info;
  Replicas replicas{};
  [[nodiscard]] bool lives_on(Slot slot) const;
  // A writer keeps its totals in a log like a barrier's, with a piece in each "generation".
  [[nodiscard]] bool holds_totals() const;
  // So it keeps the facts from which readers work out steps.
  [[nodiscard]] bool holds_facts() const {
    return info.members.empty() && info.name.starts_with(kFactsLog);
  }
  [[nodiscard]] bool holds_pieces() const { return holds_totals() || holds_facts(); }
  // A barrier of the runtime or the C API may have such a name too, but has its name's own id.
  [[nodiscard]] bool holds_steps() const {
    return info.name.starts_with(kStepsLog) && id.barrier != barrier_id(info.name);
  }
  [[nodiscard]] bool is_barrier() const { return !holds_pieces() && !holds_steps(); }
  bool operator==(const Log&) const = default;
};

BarrierInfo totals_log_of(NodeId writer);

enum class EntryKind : std::uint8_t { batch, dropped, closing, totals };

inline constexpr std::uint64_t kMaxEntryGenerations = 1ULL << 56;

// A log's closing entry takes the place of the generation after its last.
struct Entry {
  EntryKind kind = EntryKind::batch;
  Generation first{};
  std::uint64_t count = 1;
  // The records (record/batch.h), the reason for dropping, why the run failed, if it did, or a
  // piece of totals or facts (record/totals.h, record/facts.h).
  std::string bytes;
  [[nodiscard]] Generation end() const { return first + count; }
  bool operator==(const Entry&) const = default;
};

// A replica always holds a prefix of its log, so this says all that it has.
struct Extent {
  Generation end{};  // Where the next entry starts.
  std::uint64_t dropped = 0;
  std::optional<std::string> closing;  // The closing entry's text, once it is held.
  void extend(const Entry& entry);
  // After the last generation, not counting the closing entry.
  [[nodiscard]] Generation generations_end() const {
    return Generation{raw(end) - (closing ? 1 : 0)};
  }
  bool operator==(const Extent&) const = default;
};

// The notes that a launcher leaves after the application has succeeded. They are stored. The second
// may go on to say why.
inline constexpr const char* kJobEnded = "the job ended";
inline constexpr const char* kNodesExited = "the nodes exited";
// The store's own note, once it has proof that nothing more can come of a run that has none.
// A launcher's note replaces it.
inline constexpr const char* kAbandoned =
    "recording stopped, and no word of the run's end has reached the store";
// Whether a closing entry's text, or a launcher's note, says that the application failed.
bool tells_of_failure(std::string_view text);

// Every collector keeps these for every run. Each fact is set once, so copies merge in any order.
struct RunFacts {
  RunInfo info;
  std::optional<std::string> note;  // Left by the launcher: the run is over, and why.
  bool deleted = false;
  [[nodiscard]] bool has_launchers_note() const { return note && note != kAbandoned; }
  // Takes the note, the deletion and `mpi`. Returns whether anything changed.
  bool merge(const RunFacts& other);
  bool operator==(const RunFacts&) const = default;
};

struct StoredSummary {
  Block block;
  std::string bytes;  // For Summary::decode().
  bool operator==(const StoredSummary&) const = default;
};

// Hashes the log over the slots, whose hosts are given, using different hosts while any are left.
Replicas place(LogId log, std::span<const std::string> hosts);

// Whether some slots share a host and some do not, so that not any three are as good as others.
bool hosts_matter(std::span<const std::string> hosts);
std::size_t count_hosts(const Replicas& replicas, std::span<const std::string> hosts);
// Whether place() would have used more of these hosts.
bool is_placed_badly(const Log& log, std::span<const std::string> hosts);

// The 16 hex digits that follow the @ in NAME@ID.
std::string to_hex(RunId id);

}  // namespace lastin
