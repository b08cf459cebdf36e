// Opens a store for reading, or readies one for a run that is about to record.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "store/reader/reader.h"

namespace lastin {

// Either a folder (--store), or standing collectors (--collectors and --key-file).
struct StoreAddress {
  std::filesystem::path dir = "lastin-data";  // Unused if there are collectors.
  std::vector<std::string> collectors;        // HOST:PORT, in slot order.
  std::filesystem::path key_file;
};

// A folder is read from its disks, whether or not its collectors are running, and may be
// read-only. Contacts nobody yet. Throws BadInput for a missing store or a bad address or key.
std::unique_ptr<Reader> open_store(const StoreAddress& address);
// The same, for the calls of store/reader/admin.h, status.h and verify.h.
Reader::Connect connect_to(const StoreAddress& address);

// A launcher holds one for as long as its run lasts.
//
// For a folder it makes the store if need be and keeps three collectors running, as children in a
// process group of their own, so that Ctrl-C does not reach them. They end with this object, or
// with this process however it dies. Launchers may share a folder: the others then take over.
// It starts no threads, and waits for its own children only. Make it on a thread that outlives it.
class Recording {
 public:
  // Which collectors a run may have in a folder.
  enum class Scope : std::uint8_t {
    local,  // Those of this object.
    job,    // Its own (job/job_collectors.h).
    any     // Those of this object if the folder suits them, and else its own.
  };

  // `program` is the lastin executable. Throws BadInput for a bad address, key or folder, but
  // not because collectors are down.
  explicit Recording(const StoreAddress& address,
                     const std::filesystem::path& program = "/proc/self/exe",
                     Scope scope = Scope::local);
  ~Recording();
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;

  // For ShipperConfig and RunSettings. There are no collectors if the run must start its own.
  [[nodiscard]] const std::vector<std::string>& collectors() const;
  [[nodiscard]] const std::string& key() const;
  // Absolute, or empty with standing collectors.
  [[nodiscard]] const std::filesystem::path& folder() const;
  // Absolute. It holds key(), for passing to other processes. Empty if there are no collectors.
  [[nodiscard]] const std::filesystem::path& key_file() const;

  // Enters the run in the catalogue, which shippers also do by themselves.
  // It cannot be deleted then while this object lasts, unless it has a note.
  void begin(const RunInfo& run);
  // In its place, if the job makes the run. Both give a folder's collectors time to start, and
  // throw BadInput if the collectors refuse the key.
  void await_collectors();
  // For a run that the job has made: stay_connected() then guards it as after begin().
  void attend(RunId run);
  // Undoes that, in a way that says nothing of the run's end.
  void let_go(RunId run);
  // After SIGCHLD, and now and then. It starts this object's collectors again if they have died.
  // After begin() it also reaches those that were slow or are new, so that they can tell whether
  // this process lives. It never blocks.
  void stay_connected();
  // One that kept dying, or is being connected to, waits for a later call of that, which no signal
  // will prompt.
  [[nodiscard]] bool lacks_collector() const;
  // Once this host's nodes have ended. The end of this process then says nothing of the run, since
  // they may have left records for `lastin recover`.
  void outlived_nodes();
  // Notes that the run is over although its writers may not have said so. `how` is shown to
  // readers, as in "node 5 was killed by signal 9". It first gives a job's own collectors a few
  // seconds to end, and never throws. False if the store did not take it within 300 ms.
  // The store also learns which logs wait for `lastin recover`: those in `leftover_dir`, and those
  // that are `elsewhere`.
  bool leave_note(const RunInfo& run, const std::string& how,
                  const std::filesystem::path& leftover_dir = {}, std::vector<Log> elsewhere = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lastin
