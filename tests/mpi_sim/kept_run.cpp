#include "mpi_sim/kept_run.h"

#include <utility>

#include "mpi_sim/job.h"
#include "record/batch.h"
#include "record/batch_builder.h"
#include "steps/step_cutter.h"

namespace lastin::mpi_sim {

class KeptRun::Saved final : public SavedRun {
 public:
  explicit Saved(const KeptRun& kept) : kept_(kept) {
    for (const auto& [name, log] : kept.logs_)
      barriers[name] = {log.members, log.parts.empty() ? Generation{} : log.parts.back().end};
    for (const auto& [name, log] : kept.pieces_) pieces[name] = log.size();
    closed = kept.over_;
    read_facts();
  }

  void read(const std::string& barrier, Generation from, Generation end, Detail /*detail*/,
            const Visitor& visit) const override {
    const std::vector<Part>& parts = kept_.logs_.at(barrier).parts;
    bool more = true;
    for (auto part = std::ranges::upper_bound(parts, from, {}, &Part::end); more && from < end;
         from = (part++)->end) {
      const Generation stop = std::min(end, part->end);
      if (part->dropped.empty()) {
        kept_.rows_read += stop - from;
        more = visit.saved({part->saved, from - part->first, stop - part->first});
      } else if (visit.dropped) {
        more = visit.dropped(from, stop, part->dropped);
      }
    }
  }
  void read_pieces(const std::string& log, std::uint64_t from, std::uint64_t end,
                   const TakePiece& take) const override {
    for (; from < end; ++from) take(kept_.pieces_.at(log).at(from));
  }

 private:
  const KeptRun& kept_;
};

void KeptRun::open(BarrierId barrier, const BarrierInfo& info) {
  logs_[names_[barrier] = info.name].members = info.members;
}

void KeptRun::append(BarrierId barrier, Record record) {
  RecordColumns columns{.first = record.generation, .walked = {std::move(record)}};
  columns.resize(1);
  append(barrier, std::move(columns));
}

void KeptRun::append(BarrierId barrier, RecordColumns columns) {
  if (down) return drop_range(barrier, columns.first, columns.size(), "the collectors were down");
  for (std::size_t row = 0; row < columns.size();) {
    BatchBuilder batch;
    const Generation first = columns.first + row;
    row = batch.add(columns, row, columns.size());
    logs_.at(names_.at(barrier))
        .parts.push_back(
            {first, columns.first + row, decode_columns(encode_columns(batch.columns()))});
  }
}

void KeptRun::drop(BarrierId barrier, Generation generation, const std::string& reason) {
  std::vector<Part>& parts = logs_.at(names_.at(barrier)).parts;
  if (parts.empty() || parts.back().dropped != reason)
    parts.push_back({generation, generation, {}, reason});
  ++parts.back().end;
}

std::unique_ptr<SavedRun> KeptRun::saved() const { return std::make_unique<Saved>(*this); }

KeptSteps KeptRun::steps(const NodeSet& ranks) const {
  const std::optional<StepRule> rule = first_rule(*saved(), ranks);
  return rule ? steps(*rule) : KeptSteps();
}

KeptSteps KeptRun::steps(const StepRule& rule, const Memo& memo) const {
  const Saved run(*this);
  const std::unique_ptr<StepCutter> cutter = StepCutter::of(run, rule, memo);
  KeptSteps kept;
  for (Generation next = cutter->bounds().first; next < cutter->bounds().end;) {
    const StepRange block = cutter->block_of(next);
    for (const CutPart& part : cutter->cut(block)) {
      if (std::exchange(next, part.steps.end) != part.steps.first)
        throw std::logic_error("steps are out of order");
      if (part.dropped.empty()) {
        std::vector<Record> steps = decode_batch(encode_columns(part.saved), Detail::with_chains);
        kept.changed_by_codec |= steps != part.saved.records(0, part.saved.size());
        std::ranges::move(steps, std::back_inserter(kept.steps));
      }
      const Generation end = std::min(part.steps.end, part.steps.first + 1'000);
      for (Generation step = part.steps.first; !part.dropped.empty() && step < end; ++step)
        kept.dropped[raw(step)] = part.dropped;
    }
    if (next != block.end) break;
  }
  return kept;
}

void run_into(KeptRun& kept, const Scenario& scenario) {
  const Execution execution(scenario);
  if (!Job(execution, kept).finish()) throw std::logic_error("an agent never stopped");
}

KeptSteps steps_of(const Scenario& scenario) {
  KeptRun kept;
  run_into(kept, scenario);
  return kept.steps();
}

}  // namespace lastin::mpi_sim
