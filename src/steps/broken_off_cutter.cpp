// The steps of a run that is over, though its logs were never closed. Those that are final come
// first, as in a live run. The rest are cut as if nothing could follow, and say so.
#include <algorithm>

#include "steps/step_cutter.h"

namespace lastin {
namespace {

constexpr std::string_view kMayChange =
    "the run's records break off, and `lastin recover` may yet change this step";

void add_doubt(Label& call) {
  const std::string_view other = call.source();
  call = Label(call.name(), std::string(other) + (other.empty() ? "" : "; ") + kMayChange.data());
}

class BrokenOffCutter final : public StepCutter {
 public:
  BrokenOffCutter(std::unique_ptr<StepCutter> final, std::unique_ptr<StepCutter> all)
      : final_(std::move(final)), all_(std::move(all)), final_end_(all_->bounds().first) {
    if (final_ != nullptr) {
      final_end_ = final_->complete_end([&](StepRange block, Generation /*end*/) {
        const std::vector<CutPart> parts = final_->cut(block);
        return parts.empty() ? block.first : parts.back().steps.end;
      });
    }
  }

  [[nodiscard]] StepRange bounds() const override { return all_->bounds(); }
  [[nodiscard]] std::uint64_t count() const override { return all_->count(); }
  [[nodiscard]] Generation final_end() const override { return final_end_; }
  [[nodiscard]] std::string doubt() const override { return all_->doubt(); }
  [[nodiscard]] StepRange block_of(Generation step) const override {
    const StepRange block = (step < final_end_ ? final_ : all_)->block_of(step);
    if (step < final_end_) return {block.first, std::min(block.end, final_end_)};
    return {std::max(block.first, final_end_), block.end};
  }
  [[nodiscard]] std::vector<CutPart> cut(StepRange block) const override {
    if (block.first < final_end_) return final_->cut(final_->block_of(block.first));
    CutParts parts(block);
    for (CutPart& part : all_->cut(all_->block_of(block.first))) {
      if (!part.dropped.empty()) {
        parts.drop_until(part.steps.end, part.dropped);
        continue;
      }
      for (Place& place : part.saved.places) add_doubt(place.call);
      for (Record& record : part.saved.walked) add_doubt(record.call);
      parts.add_saved(std::move(part.saved));
    }
    return parts.take();
  }

 private:
  std::unique_ptr<StepCutter> final_;  // Null if no step is.
  std::unique_ptr<StepCutter> all_;
  Generation final_end_;
};

}  // namespace

std::unique_ptr<StepCutter> broken_off_cutter(std::unique_ptr<StepCutter> final,
                                              std::unique_ptr<StepCutter> all) {
  return std::make_unique<BrokenOffCutter>(std::move(final), std::move(all));
}

}  // namespace lastin
