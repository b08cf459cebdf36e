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

 private:
  Reader& reader_;
  std::map<std::string, Log> barrier_logs_;
  std::map<std::string, Log> fact_logs_;
  Progress progress_;
};

}  // namespace lastin::query
