// The files of a run whose collectors are inside its job: DIR/job-ID (docs/store-format.md).
//
// They need no locks and no shared mappings. Each has one author, and is either only appended to or
// replaced whole, so a machine that sees them late sees an earlier state and never a wrong one.
#pragma once

#include <filesystem>

#include "store/log/protocol.h"

namespace lastin {

// Where a job's collector finds the socket on which it listens.
inline constexpr int kJobListenerDescriptor = 3;

// In a job on two hosts, the first host has both of these.
inline constexpr std::uint64_t kTwinSlots = 0b110;

struct Manifest {
  RunFacts run;             // Without its hosts.
  std::uint64_t twins = 0;  // As in CollectorState.
};

struct JobFolder {
  std::filesystem::path dir;

  static JobFolder of(const std::filesystem::path& store, RunId run);
  static std::vector<JobFolder> all_in(const std::filesystem::path& store);

  [[nodiscard]] bool exists() const;
  // Makes it, with an empty disk for each slot. Throws std::system_error.
  void make(const Manifest& manifest) const;
  // Nothing if it is missing or damaged.
  [[nodiscard]] std::optional<Manifest> manifest() const;
  // Throws std::system_error.
  void put(const Manifest& manifest) const;
  // Removes all but the manifest.
  void empty() const;

  [[nodiscard]] std::filesystem::path disk(Slot slot) const;

  // Entries that others than its collector have given to a slot. add() throws std::system_error.
  void add(Slot slot, const std::vector<Parcel>& parcels) const;
  [[nodiscard]] std::vector<std::filesystem::path> additions(Slot slot) const;
  // Nothing if the file is damaged.
  static std::optional<std::vector<Parcel>> read_addition(const std::filesystem::path& file);

  // A running collector shows its reply to Inspect about once a second, and withdraws it at its
  // end.
  void show_status(const Reply& inspection) const;
  void withdraw_status(Slot slot) const;
  // Nothing unless the collector has shown one in the last few seconds.
  [[nodiscard]] std::optional<Reply> status(Slot slot) const;
  // Any of the three has.
  [[nodiscard]] bool is_running() const;
};

}  // namespace lastin
