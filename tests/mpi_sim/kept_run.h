// A store in memory, from which steps are worked out as a reader does.
#pragma once

#include "mpi_sim/scenario.h"
#include "steps/step_rule.h"

namespace lastin::mpi_sim {

struct KeptSteps {
  std::vector<Record> steps;
  std::map<std::uint64_t, std::string> dropped;  // Of each range, the first thousand.
  bool changed_by_codec = false;
};

// All that it is given goes through the codecs.
class KeptRun final : public RecordSink {
 public:
  void open(BarrierId barrier, const BarrierInfo& info) override;
  void append(BarrierId barrier, Record record) override;
  void append(BarrierId barrier, RecordColumns columns) override;
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override;
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override { over_ = true; }
  void add_facts(const std::string& log, const std::string& piece) override {
    pieces_[log].push_back(piece);
  }
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/,
                   const NodeSet& /*missing*/) override {}
  void silent(const Silence& /*silence*/) override {}

  // Valid until more is added.
  [[nodiscard]] std::unique_ptr<SavedRun> saved() const;
  // So far. With no rule, those that `step` names.
  [[nodiscard]] KeptSteps steps(const NodeSet& ranks = {}) const;
  [[nodiscard]] KeptSteps steps(const StepRule& rule, const Memo& memo = {}) const;

  bool down = false;  // Meanwhile generations are dropped, as by a writer whose buffer is full.
  mutable std::uint64_t rows_read = 0;

 private:
  class Saved;
  struct Part {
    Generation first{};
    Generation end{};
    RecordColumns saved;
    std::string dropped;
  };
  struct Log {
    NodeSet members;
    std::vector<Part> parts;
  };

  std::map<BarrierId, std::string> names_;
  std::map<std::string, Log> logs_;
  std::map<std::string, std::vector<std::string>> pieces_;
  bool over_ = false;
};

// Runs the job to its end.
void run_into(KeptRun& kept, const Scenario& scenario);
KeptSteps steps_of(const Scenario& scenario);

}  // namespace lastin::mpi_sim
