// What one collector keeps, as checksummed rows on a Disk. It holds no state of its own, and its
// writes wait for the disk's commit. Any call may throw DiskFailure.
#pragma once

#include <functional>
#include <span>

#include "store/collector/disk.h"
#include "store/log/protocol.h"

namespace lastin {

// Whether a reply should leave with what it has, so that a slow disk is not taken for a frozen one.
using Overdue = std::function<bool()>;

inline constexpr std::uint32_t kFormatVersion = 2;

// The problem in the answers from a disk that has the loss mark.
inline constexpr const char* kLostRows = "its disk was damaged, and it has not caught up since";

inline constexpr const char* kDamagedHosts = "the names of the run's hosts are damaged";

struct Identity {
  std::uint32_t format = kFormatVersion;
  Slot slot{};
  std::uint32_t slots = 0;
  std::string host;
  bool operator==(const Identity&) const = default;
};

// What the collector at a host of the list has called its machine.
struct PeerMachine {
  std::string listed_host;
  std::string name;
};

struct Replica {
  Log log;
  Extent extent;
  Generation packed_to{};         // The entries from here on are in small rows,
  std::uint64_t loose_bytes = 0;  // which hold this much.
  Generation summarised_to{};
  static Replica empty(const Log& log);
  bool operator==(const Replica&) const = default;
};

template <class Item>
struct Scan {
  std::vector<Item> items;
  bool damaged = false;  // Some rows could not be read.
};

// How entries compare with those that a replica holds in their place.
enum class Overlap : std::uint8_t { same, unreadable, different };

class Archive {
 public:
  explicit Archive(Disk& disk) : disk_(disk) {}

  // Nothing if it is absent or damaged. Throws BadInput if a later version of lastin wrote it.
  std::optional<Identity> identity();
  void put(const Identity& identity);
  // By slot. Empty if they are absent or damaged.
  std::vector<PeerMachine> machines();
  void put(const std::vector<PeerMachine>& machines);

  // The mark that damage has taken rows from this disk, and that it has not caught up from all its
  // peers since. Until then it may once have had anything that it lacks.
  bool has_loss_mark();
  void set_loss_mark(bool marked);

  // Runs come without their hosts, which are many and seldom needed.
  Scan<RunFacts> runs(std::optional<RunId> only = {});
  std::optional<std::vector<HostInfo>> hosts(RunId run);
  bool has_damaged_hosts(RunId run);
  void put(const RunFacts& run);
  void put_hosts(const RunInfo& run);
  // Takes a deleted run's hosts and logs out of the catalogue. Its own row stays, as the mark.
  void erase_logs(RunId run);
  // Erases about so much of its entries and summaries. Returns whether there were any.
  bool erase_some(RunId run, std::size_t most_bytes);

  Scan<Replica> replicas(std::optional<RunId> of = {});
  Scan<Replica> replica(LogId log);
  void put(const Replica& replica);
  // Damage may take the catalogue's page from every disk, so each name is kept elsewhere too.
  void put_spare(const Log& log);
  std::vector<RunFacts> spare_runs();
  std::vector<Log> spare_logs();
  // Whether its rows, as they lie, are a prefix of the log with no gap or damage.
  bool has_whole_entries(const Log& log);
  // As Reply::orphans.
  std::vector<LogId> orphans();
  // Removes the rows that make runs() and replicas() report damage.
  void erase_damaged_catalogue();

  // The entries that overlap [from, end), until `budget_bytes`, which they are taken from, is used
  // or the reply is `overdue`.
  Slice read(const Replica& replica, Generation from, Generation end, std::size_t& budget_bytes,
             const Overdue& overdue = {});
  Slice read(const Replica& replica, Generation from, Generation end);
  // Entries past the replica's end count as the same.
  Overlap compare(const Replica& replica, std::span<const Entry> entries);
  // Erases the row that ends the replica, and gives the extent without it.
  Extent erase_last_row(const Replica& replica);
  // Where the first row past `generation` begins, or else `end`.
  Generation next_row(LogId log, Generation generation, Generation end);
  // The entries must continue the replica. The caller then puts the changed replica.
  void append(Replica& replica, std::span<const Entry> entries);
  // Appends too, but keeps the rows that lie past the extent, and extends it over those that
  // follow.
  void reclaim(Replica& replica, std::span<const Entry> entries);
  void erase_entries(LogId log);
  // Stores again those of a peer's entries that cannot be read here, and gives their number.
  std::size_t mend(const Replica& replica, std::span<const Entry> entries);

  // Interim totals (store/log/interim_entries.h), which only suit a disk that uses its space again.
  void put_interim(const Parcel& parcel);
  // Damaged ones are left out.
  std::vector<Entry> interim(const ReadRange& range);

  // Nothing if it is absent or damaged.
  std::optional<std::string> summary(LogId log, Block block);
  void put(LogId log, const StoredSummary& summary);

 private:
  // The undamaged row that holds the generation, or else nothing.
  std::vector<Entry> row_holding(LogId log, Generation generation);
  void put_packed(LogId log, std::span<const Entry> entries);

  Disk& disk_;
};

// Answers a query (is_query), leaving the state for the caller to fill in.
Reply answer(Archive archive, const Request& query, const Overdue& overdue = {});

}  // namespace lastin
