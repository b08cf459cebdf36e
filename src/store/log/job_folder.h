// The files of a run whose collectors are inside its job: DIR/job-ID (docs/store-format.md).
//
// They need no locks and no shared mappings. Each has one author, and is either only appended to or
// replaced whole, so a machine that sees them late sees an earlier state and never a wrong one.
// A lock, or its process, tells a collector that is suspended from one that was killed.
#pragma once

#include <filesystem>

#include "os/fd.h"
#include "os/process_mark.h"
#include "store/log/protocol.h"

namespace lastin {

// Where a job's collector finds the socket on which it listens.
inline constexpr int kJobListenerDescriptor = 3;

// In a job on two hosts, the first host has both of these.
inline constexpr std::uint64_t kTwinSlots = 0b110;

struct Manifest {
  RunFacts run;
  std::uint64_t twins = 0;  // As in CollectorState.
  bool damaged = false;     // As it was read: one of the file's two copies of it is, or both.
};

// What a collector last said of its own file, which cannot tell by itself that it was cut short.
struct Footprint {
  enum class Life : std::uint8_t { running, killed, ended };  // One that never started is killed.
  Life life = Life::killed;
  // The file has had this much at least, and exactly so if the collector has ended.
  std::uint64_t bytes = 0;
  std::uint64_t logs = 0;
  // Only from version 0.1, whose repair makes the file anew, and smaller, and leaves this as it
  // was. Such a file still has this many generations.
  std::optional<std::uint64_t> generations;
};

// By which others can tell whether a collector that shows nothing is still there.
struct JobProcesses {
  ProcessMark collector;
  ProcessMark starter;  // The launcher, agent or node that holds its lifeline.
  ProcessMark heir{};   // A rank that holds it too, and replaces a killed starter. Else no pid.
};

// Stands for whoever follows a killed starter, since no collector may be left to name it. It is a
// lock on the job's byte of the store's folder, which forks share and only this machine need see.
// Where there is no lock to be had, it does nothing.
class JobPresence {
 public:
  JobPresence() = default;
  // Only this can wait for the file system, so it comes apart from show().
  explicit JobPresence(const std::filesystem::path& store);
  // Until this and all its copies in forks are gone.
  void show(RunId run) const;

 private:
  Fd store_;
};

struct JobFolder {
  std::filesystem::path dir;

  static JobFolder of(const std::filesystem::path& store, RunId run);
  // Like all that lists or reads, it throws std::system_error if it cannot tell.
  static std::vector<JobFolder> all_in(const std::filesystem::path& store);

  // False only if it surely does not.
  [[nodiscard]] bool exists() const;
  // Makes it, with an empty disk for each slot. Throws std::system_error.
  void make(const Manifest& manifest) const;
  // Nothing if it is missing or damaged, and so is the spare that a run with a note has.
  [[nodiscard]] std::optional<Manifest> manifest() const;
  [[nodiscard]] std::filesystem::path manifest_file() const;
  // Throws std::system_error.
  void put(const Manifest& manifest) const;
  // Makes a new file here for the manifest's owner and readers, whoever calls and whatever the
  // umask. Nothing if it cannot, with errno set.
  [[nodiscard]] Fd create(const std::filesystem::path& file) const;
  // Removes all but the manifest.
  void empty() const;

  [[nodiscard]] std::filesystem::path disk(Slot slot) const;
  [[nodiscard]] std::filesystem::path interim(Slot slot) const;

  // Entries that others than its collector have given to a slot. add() throws std::system_error.
  void add(Slot slot, const std::vector<Parcel>& parcels) const;
  [[nodiscard]] std::vector<std::filesystem::path> additions(Slot slot) const;
  // Nothing if the file is damaged.
  static std::optional<std::vector<Parcel>> read_addition(const std::filesystem::path& file);

  // A running collector shows its reply to Inspect about once a second. At its end it puts its
  // footprint in that file's place.
  // `lock` is from lock_status().
  void show_status(const Reply& inspection, const Fd& lock = {},
                   const JobProcesses& processes = {}) const;
  // A collector holds it for the rest of its life. Nothing if the file system has no locks.
  [[nodiscard]] Fd lock_status(Slot slot) const;
  // After the first such reply.
  void remove_footprint(Slot slot) const;
  void leave_footprint(Slot slot, std::uint64_t bytes, std::uint64_t logs,
                       bool just_ended = false) const;
  // Nothing if it is gone or damaged. A collector of version 0.1 that ended left none.
  [[nodiscard]] std::optional<Footprint> footprint(Slot slot) const;
  // Nothing unless the collector has shown one in the last few seconds. Like all that asks whether
  // a collector runs, it may take over a second on another machine, whose clock may differ.
  [[nodiscard]] std::optional<Reply> status(Slot slot) const;
  // Any of the three has.
  [[nodiscard]] bool is_running() const;
  // Its process is seen to be there, be it suspended or by a clock that is behind.
  [[nodiscard]] bool is_there(Slot slot) const;
  // When its collector last showed its status, by its own clock. Zero unless it has one.
  [[nodiscard]] Nanos shown_at_unix_ns(Slot slot) const;
  // All three have surely ended, or been killed together with their starters and any who show a
  // JobPresence, and a launcher has had the time to leave its note.
  [[nodiscard]] bool is_deserted() const;
  // Of a job whose collectors show nothing any more: it is alive if any of their processes or
  // starters is seen, and else gone on any sign of its end. Version 0.1 leaves no other signs than
  // that silence, so its jobs count as gone.
  [[nodiscard]] Fate fate() const;
  // The time since any collector last showed its status or ended. Nothing if that was only seconds
  // ago, or the job is seen to be alive.
  [[nodiscard]] std::optional<Nanos> silent_ns() const;
  // It was killed, and no other collector outlived it by more than the period of their statuses.
  [[nodiscard]] bool was_killed_with_the_rest(Slot slot) const;

  // Whether `lastin recover` has ever confirmed entries here. The mark takes no room on the disk.
  void mark_recovered() const;
  [[nodiscard]] bool was_recovered() const;
};

}  // namespace lastin
