// A run as a store holds it at this moment, for working out its steps.
#pragma once

#include "steps/saved_run.h"
#include "store/reader/reader.h"

namespace lastin::query {

class StoredRun final : public SavedRun {
 public:
  // The reader must outlive it.
  StoredRun(Reader& reader, RunId run);

  void read(const std::string& barrier, Generation from, Generation end, Detail detail,
            const Visitor& visit) const override;
  void read_pieces(const std::string& log, std::uint64_t from, std::uint64_t end,
                   const TakePiece& take) const override;

  // The state of the whole run. Its `saved` counts all barriers' generations.
  [[nodiscard]] const Progress& progress() const { return progress_; }
  // It is not closed, and this reader has seen it stay silent, as Reader::wait_for() counts that.
  [[nodiscard]] bool has_stayed_silent() const;
  // False if fewer collectors answer now, so that some of the earlier view is not seen.
  [[nodiscard]] bool holds_all_of(const StoredRun& earlier) const;
  // Throws Unsure if it may lack a whole log.
  void check_whole() const;

 private:
  Reader& reader_;
  std::map<std::string, Log> barrier_logs_;
  std::map<std::string, Log> fact_logs_;
  Progress progress_;
  std::optional<Log> open_log_;
  bool whole_ = false;
};

}  // namespace lastin::query
