// One node of lastin's own runtime, as a state machine. A host drives it (see Core), runs its ops,
// and lets one thread at a time use it.
#pragma once

#include "probe/tasks/barrier.h"
#include "probe/tasks/barrier_table.h"
#include "probe/tasks/departure_watch.h"
#include "probe/tasks/mail.h"
#include "probe/tasks/naming.h"
#include "probe/tasks/standstill.h"

namespace lastin {

class Node final : public Core {
 public:
  // `return_ns` is how much later than an op's end the host may read its clock.
  Node(NodeConfig config, Host& host, Nanos return_ns = 0);

  [[nodiscard]] bool has_ready_op() const { return !failure() && scheduler_.has_ready(); }
  // The next ready op, if a worker is free. It starts now.
  Task* begin_op() { return has_ready_op() ? scheduler_.begin_op() : nullptr; }
  // The body may call the public API.
  void run_body(Task& task) { Scheduler::run_body(task, host()); }
  // For a host that has read every datagram so far. Others take the scheduler's two steps.
  void end_op(Task* task) {
    scheduler_.announce_end(*task, host().now());
    scheduler_.retire(*task);
  }

  Scheduler& scheduler() { return scheduler_; }
  Mail& mail() { return mail_; }
  OpNames& op_names() { return op_names_; }
  BarrierState& barrier(BarrierId id) { return barriers_[id]; }

 private:
  void receive(MessageType type, const Envelope& carried, ByteReader& in) override;
  void on_started() override { scheduler_.on_started(); }
  void on_tick(LocalTime /*now*/) override;
  void settle() override;
  [[nodiscard]] bool busy() const override { return scheduler_.busy() || scheduler_.holds_back(); }
  [[nodiscard]] std::size_t unfinished_ops() const override { return scheduler_.unfinished_ops(); }

  OpNames op_names_;
  Scheduler scheduler_;
  Mail mail_;
  BarrierTable<BarrierState, Scheduler> barriers_{*this, scheduler_};
  Standstill standstill_{config().layout->world(), mesh()};
  DepartureWatch departures_{*this, scheduler_, mail_, barriers_};
};

}  // namespace lastin
