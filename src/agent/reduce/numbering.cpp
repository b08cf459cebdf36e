#include "agent/reduce/numbering.h"

#include "store/log/codec.h"

namespace lastin::agent {

auto fields(codec::Is<BarrierIdentity> auto& v) {
  return std::tie(v.id, v.key, v.members, v.created_ticks, v.made_name, v.own_name, v.named_ticks,
                  v.log_name);
}
auto fields(codec::Is<BarrierUse> auto& v) {
  return std::tie(v.id, v.holder, v.end, v.first_entered_ticks, v.freed_ticks);
}
auto fields(codec::Is<Binding> auto& v) { return std::tie(v.communicator, v.barrier, v.base); }

using Decision = std::variant<BarrierIdentity, BarrierUse, Binding>;

Numbering::Numbering(RedoLog& redo) : redo_(redo) {
  const std::string bytes = redo.contents();
  for (ByteReader in(bytes); !in.done();) {
    Decision decision;
    codec::get(in, decision);
    std::visit([this](const auto& one) { apply(one); }, decision);
  }
  for (auto& [communicator, binding] : bindings_) binding.finished_at = 0;
}

const Binding* Numbering::recall(std::uint64_t communicator) {
  const auto found = bindings_.find(communicator);
  if (found == bindings_.end()) return nullptr;
  found->second.finished_at.reset();
  return &found->second;
}

void Numbering::apply(const Binding& binding) {
  if (!binding.barrier) return void(bindings_.erase(binding.communicator));
  bindings_[binding.communicator] = binding;
}

void Numbering::set(const BarrierIdentity& barrier) {
  codec::put(changes_, Decision(barrier));
  apply(barrier);
}

void Numbering::set(const BarrierUse& use) {
  codec::put(changes_, Decision(use));
  apply(use);
}

void Numbering::set(const Binding& binding) {
  codec::put(changes_, Decision(binding));
  apply(binding);
}

void Numbering::commit() {
  if (changes_.size() == 0) return;
  redo_.write(changes_.view(), [&] {
    ByteWriter all;
    for (const auto& [id, barrier] : barriers_) codec::put(all, Decision(barrier));
    for (const auto& [id, use] : uses_) codec::put(all, Decision(use));
    for (const auto& [id, binding] : bindings_) codec::put(all, Decision(binding));
    return all.str();
  });
  changes_.clear();
}

void Numbering::on_finished(std::uint64_t communicator) {
  bindings_.at(communicator).finished_at = checkpoints_;
}

void Numbering::on_checkpoint(std::size_t kept) {
  ++checkpoints_;
  std::erase_if(bindings_, [&](const auto& entry) {
    return entry.second.finished_at && *entry.second.finished_at + kept <= checkpoints_;
  });
}

}  // namespace lastin::agent
