// Files in the user's cache folder that save working out a long run's steps again. The store is not
// written, so it may be read-only or another user's. Any file may be lost or damaged at any time.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>

#include "os/fd.h"
#include "record/sink.h"

namespace lastin::query {

class StepCache {
 public:
  // `steps` tells apart different steps of one run. Only the same `program` file uses them again.
  StepCache(const RunInfo& run, std::string_view steps,
            const std::filesystem::path& program = "/proc/self/exe");

  // Neither fails: without a folder that can be written, nothing is kept.
  [[nodiscard]] std::optional<std::string> get(std::string_view name) const;
  void put(std::string_view name, std::string_view bytes) const;
  // Others who call this wait while the result lasts. They do so for a few seconds at most, since
  // its holder may be stopped.
  [[nodiscard]] Fd take_turn() const;

  static void forget(RunId run);

 private:
  std::filesystem::path folder_;
  std::string key_;
  mutable std::atomic<bool> has_evicted_ = false;
};

}  // namespace lastin::query
