// A barrier of another runtime, which has its own tree and carries the records along it.
// Misuse throws std::invalid_argument and changes nothing.
#pragma once

#include "probe/capi/piggyback.h"
#include "probe/tasks/barrier_endpoint.h"

namespace lastin {

class ForeignBarrier final : public BarrierEndpoint {
 public:
  static constexpr std::uint64_t kMaxOpen = 65'536;

  ForeignBarrier(BarrierId id, Core& core, Piggyback& piggyback)
      : BarrierEndpoint(id, core, piggyback), piggyback_(piggyback) {}

  // The arguments are those of lastin_define_barrier.
  void define(std::string_view name, const std::uint32_t* parents, std::uint32_t arrivals,
              Generation first);
  void arrive(Generation generation, const Origin& after, EventId precondition);
  void combine(std::string_view record, std::optional<LocalTime> received);
  // These three leave their record with the piggyback.
  void pass_up(Generation generation);
  const Origin& trigger(Generation generation);
  const Origin& pass_down(std::string_view record, std::optional<LocalTime> received);

 private:
  void on_trigger(const Trigger& trigger) override;
  BusyTime busy_since(LocalTime time) override;
  void take(std::string_view record, MessageType type, std::optional<LocalTime> received);
  void pass_on(Generation generation);
  [[nodiscard]] bool at_root() const { return tree_->root() == piggyback_.self(); }
  [[noreturn]] void refuse(std::string_view why) const;

  Piggyback& piggyback_;
  std::unique_ptr<Tree> tree_;
  Origin triggered_;
  bool reads_late_ = false;  // The latest record came with no time.
};

}  // namespace lastin
