// A root's decisions on which barrier each communicator belongs to, and from which generation on.
// They turn on the order in which rows came, so a successor could not make them again, and reads
// them from a redo log instead.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "base/node_set.h"
#include "base/redo_log.h"

namespace lastin::agent {

struct BarrierIdentity {
  BarrierId id{};
  std::uint64_t key = 0;  // Of its place, its members and the name that it was given.
  NodeSet members;
  std::uint64_t created_ticks = 0;
  std::string made_name;
  std::string own_name;
  std::uint64_t named_ticks = 0;
  std::string log_name;  // Empty until it is settled.
};

// Of a barrier's latest communicator.
struct BarrierUse {
  BarrierId id{};
  std::optional<std::uint64_t> holder;  // Until it has finished. The rest are set then.
  std::uint64_t end = 0;                // The barrier's generations so far.
  std::uint64_t first_entered_ticks = 0;
  std::uint64_t freed_ticks = 0;
};

struct Binding {
  std::uint64_t communicator = 0;
  std::optional<BarrierId> barrier;  // None takes an earlier binding back.
  std::uint64_t base = 0;
  // How many checkpoints had been taken when it finished. It is not written.
  std::optional<std::uint64_t> finished_at;
};

class Numbering {
 public:
  explicit Numbering(RedoLog& redo);

  // References to these stay valid.
  [[nodiscard]] const std::map<BarrierId, BarrierIdentity>& barriers() const { return barriers_; }
  const BarrierUse& use(BarrierId barrier) {
    return uses_.try_emplace(barrier, BarrierUse{barrier}).first->second;
  }
  // Null unless an earlier agent bound it.
  const Binding* recall(std::uint64_t communicator);

  void set(const BarrierIdentity& barrier);
  void set(const BarrierUse& use);
  void set(const Binding& binding);
  // Call this before anything that follows from those leaves the agent.
  void commit();

  // A binding is forgotten once no checkpoint can bring its communicator back.
  void on_finished(std::uint64_t communicator);
  void on_checkpoint(std::size_t kept);
  [[nodiscard]] std::uint64_t checkpoints() const { return checkpoints_; }
  [[nodiscard]] const auto& bindings() const { return bindings_; }

 private:
  void apply(const BarrierIdentity& barrier) { barriers_[barrier.id] = barrier; }
  void apply(const BarrierUse& use) { uses_[use.id] = use; }
  void apply(const Binding& binding);

  RedoLog& redo_;
  ByteWriter changes_;
  std::map<BarrierId, BarrierIdentity> barriers_;
  std::map<BarrierId, BarrierUse> uses_;
  std::unordered_map<std::uint64_t, Binding> bindings_;
  std::uint64_t checkpoints_ = 0;
};

}  // namespace lastin::agent
