// A node whose ops and messages are another runtime's, as a state machine (see Core). Its own calls
// need profiling on. Misuse throws std::invalid_argument, and a damaged record Malformed.
#pragma once

#include "probe/capi/foreign_barrier.h"
#include "probe/tasks/barrier_table.h"

namespace lastin {

class ForeignNode final : public Core {
 public:
  static constexpr Nanos kPauseBeatNs = 10 * kMilli;

  ForeignNode(NodeConfig config, Host& host);

  void begin_op(Kind& kind, std::uint32_t worker);
  // Returns the op's end.
  Origin report_op(Kind& kind, const Origin& after, std::uint32_t worker, LocalTime began,
                   LocalTime ended);
  // Leaves the message's record with the piggyback.
  void send(const Origin& after);
  Origin receive(std::string_view record, std::optional<LocalTime> received);
  // Refuses a time that cannot be a reading of this node's clock during the run.
  LocalTime checked_time(Nanos time_ns, std::string_view name);
  void note_reading(LocalTime past) { known_past_ = std::max(known_past_, past); }

  ForeignBarrier& barrier(BarrierId id) { return barriers_[id]; }
  Piggyback& piggyback() { return piggyback_; }

 private:
  void receive(MessageType type, const Envelope& envelope, ByteReader& in) override;
  void on_started() override;
  void on_tick(LocalTime now) override;
  void settle() override {}
  [[nodiscard]] bool only_profiles() const override { return true; }
  [[nodiscard]] bool busy() const override { return false; }

  std::size_t index_of(std::uint32_t worker);
  WaitJudge& judge_of_send(const Origin& end, LocalTime now);

  RootClock root_clock_;
  Piggyback piggyback_;
  BarrierTable<ForeignBarrier, Piggyback> barriers_{*this, piggyback_};
  std::vector<std::optional<std::uint16_t>> worker_indexes_;  // By the runtime's number.
  std::uint16_t workers_ = 0;
  Kind* sending_ = nullptr;
  std::unordered_map<std::uint64_t, WaitJudge> send_judges_;
  std::array<LocalTime, 32> sends_{};  // The latest.
  std::size_t sent_ = 0;
  PathSummary likely_summary_;
  LocalTime known_past_;  // A reading of the clock, which spares checked_time() some others.
};

}  // namespace lastin
