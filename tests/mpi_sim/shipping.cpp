#include "mpi_sim/shipping.h"

#include "record/batch.h"
#include "store/log/channel.h"

namespace lastin::mpi_sim {

void Collectors::pass_on(BarrierId barrier, const Entry& entry) {
  if (entry.kind == EntryKind::closing) return sink_.close(barrier, entry.bytes);
  if (entry.kind == EntryKind::dropped)
    return sink_.drop_range(barrier, entry.first, entry.count, entry.bytes);
  sink_.append(barrier, decode_columns(entry.bytes));
}

Reply Collectors::take(Slot slot, const Write& write) {
  Reply reply{{slot, std::vector(kReplicas, Incarnation{1}), true, 0b111}};
  for (const Parcel& parcel : write.parcels) {
    const auto& [log, entries] = parcel;
    if (is_interim(parcel)) {
      if (slot != log.replicas[0]) continue;
      for (const Entry& entry : entries)
        sink_.add_interim(interim_.emplace_back(interim_in(entry)));
      continue;
    }
    const bool has_records = !log.info.members.empty();
    if (has_records && !logs_.contains(log.id.barrier)) sink_.open(log.id.barrier, log.info);
    std::vector<Entry>& held = logs_.try_emplace(log.id.barrier, Parcel{log}).first->second.entries;
    Generation end = held.empty() ? log.info.first : held.back().end();
    for (const Entry& entry : entries) {
      if (entry.first == end) {
        end = held.emplace_back(entry).end();
        if (has_records) pass_on(log.id.barrier, entry);
        if (entry.kind != EntryKind::totals) continue;
        log.holds_totals() ? sink_.add_totals(decode_totals(entry.bytes))
                           : sink_.add_facts(log.info.name, entry.bytes);
      } else if (std::ranges::count(held, entry) == 0) {
        throw std::logic_error("an entry of " + log.info.name +
                               " has two versions, or follows a gap");
      }
    }
    reply.slices.push_back({log, {end}});
  }
  return reply;
}

Shipping::Shipping(const RunInfo& run, NodeId agent, RedoLog& sealed, Collectors& collectors)
    : writer_(run, agent, {"a", "b", "c"}, kDefaultBufferRecords), collectors_(collectors) {
  writer_.succeed(sealed);
}

void Shipping::waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) {
  waiting_[barrier] = {barrier, open, missing};
}

void Shipping::deliver(const std::function<void()>& at_send) {
  writer_.seal();
  // A log may have to be claimed first, and a request holds only so much.
  for (bool more = true; std::exchange(more, false);) {
    now_ = now_ + kHeartbeatPeriod;
    for (const Slot slot : all_slots(kReplicas)) {
      const std::optional<Request> request = writer_.ask(slot, now_);
      if (!request) continue;
      at_send();
      const Reply reply = collectors_.take(slot, std::get<Write>(*request));
      at_send();
      writer_.on_reply(slot, reply, now_);
      more = more || !reply.slices.empty();
    }
  }
  for (const auto& [barrier, waiting] : std::exchange(waiting_, {})) {
    collectors_.sink().waiting_for(barrier, waiting.open, waiting.missing);
  }
}

}  // namespace lastin::mpi_sim
