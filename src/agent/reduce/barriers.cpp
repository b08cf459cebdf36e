#include "agent/reduce/barriers.h"

#include <utility>

namespace lastin::agent {
namespace {

// Each is a barrier until the job ends, which takes its root about 8 kB and each reader 2.
constexpr std::size_t kMostFreedNamesOfPlace = 1'000;

std::uint64_t place_of(const Communicator& communicator) {
  return timeline::mixed(communicator.site, communicator.reduction.group()->hash);
}

std::uint64_t key_of(const Communicator& communicator) {
  return timeline::mixed(place_of(communicator), hash_name(communicator.own_name));
}

// Several that are made at one go, and used one after the other, are not.
bool is_replaced(const BarrierUse& vacant, const Communicator& by) {
  return vacant.freed_ticks <= by.created_ticks ||
         (vacant.first_entered_ticks <= by.created_ticks &&
          vacant.freed_ticks <= by.first_entered_ticks);
}

}  // namespace

Barrier& Barriers::add(const BarrierIdentity& identity) {
  Barrier made{{identity.id, placement_.group(identity.members), placement_, budget_,
                buffer_records_, seldom_},
               &identity,
               &numbering_.use(identity.id)};
  if (inheritance_.is_successor) {
    const auto end = inheritance_.log_ends.find(identity.id);
    made.recorder.resume(end != inheritance_.log_ends.end() ? end->second : LogEnd{},
                         inheritance_.epoch.reason());
  }
  Barrier& barrier = barriers_.emplace(identity.id, std::move(made)).first->second;
  if (!identity.log_name.empty()) {
    opened_.emplace(identity.log_name, &barrier);
    barrier.recorder.open(identity.log_name, facts_);
  } else if (!open_if_named(barrier)) {
    unnamed_.push_back(&barrier);
  }
  return barrier;
}

void Barriers::restore() {
  for (const auto& [id, identity] : numbering_.barriers()) {
    if (identity.log_name.empty() && !identity.own_name.empty()) {
      names_.claim(identity.key, identity.own_name, identity.named_ticks,
                   placement_.group(identity.members).local.front());
    }
    Barrier& barrier = add(identity);
    if (!barrier.use->holder) vacant_.emplace(identity.key, &barrier);
  }
}

void Barriers::recall(Communicator& communicator) {
  const Binding* const binding = numbering_.recall(communicator.id);
  if (binding == nullptr) return;
  communicator.barrier = &barriers_.at(*binding->barrier);
  communicator.base = binding->base;
  communicator.recalled = true;
}

// Those of finished communicators, which a predecessor's writer had not sealed.
void Barriers::drop_unrecorded(Barrier& barrier) {
  if (barrier.recorder.next() >= barrier.use->end) return;
  barrier.recorder.drop_before(barrier.use->end, inheritance_.epoch.reason());
  active_.emplace(barrier.recorder.id(), &barrier.recorder);
}

void Barriers::after_checkpoint(std::size_t kept) {
  // By its first, a successor has recalled every communicator that it is going to.
  if (numbering_.checkpoints() == 0) {
    std::set<BarrierId> in_use;
    for (const auto& [communicator, binding] : numbering_.bindings()) {
      if (!binding.finished_at) in_use.insert(*binding.barrier);
    }
    for (auto& [id, barrier] : barriers_) {
      if (!in_use.contains(id)) drop_unrecorded(barrier);
    }
  }
  numbering_.on_checkpoint(kept);
}

void Barriers::vacate(Barrier& barrier, BarrierUse use) {
  use.holder.reset();
  numbering_.set(use);
  vacant_.emplace(barrier.identity->key, &barrier);
}

bool Barriers::has_one_name_too_many(const Communicator& communicator) const {
  const auto freed = freed_names_.find(place_of(communicator));
  return freed != freed_names_.end() && freed->second.size() >= kMostFreedNamesOfPlace &&
         !names_.is_claimed(key_of(communicator));
}

void Barriers::on_named(Communicator& communicator) {
  if (communicator.recalled) return;
  if (has_one_name_too_many(communicator)) communicator.own_name.clear();
  // It was bound only so that `status` could say who is missing from its first generation.
  if (communicator.barrier != nullptr &&
      communicator.barrier->identity->key != key_of(communicator)) {
    communicator.barrier->recorder.waiting_for({});
    vacate(*communicator.barrier, *communicator.barrier->use);
    numbering_.set(Binding{communicator.id});
    communicator.barrier = nullptr;
    ++communicator.barriers_left;
  }
  if (communicator.own_name.empty()) return;
  names_.claim(key_of(communicator), communicator.own_name, communicator.named_ticks,
               communicator.reduction.group()->local.front());
}

ColumnRecorder& Barriers::bind(Communicator& communicator) {
  if (communicator.barrier == nullptr) {
    const std::uint64_t key = key_of(communicator);
    const auto [first, end] = vacant_.equal_range(key);
    const auto vacant = std::find_if(first, end, [&](const auto& entry) {
      return is_replaced(*entry.second->use, communicator);
    });
    if (vacant != end) {
      communicator.barrier = vacant_.extract(vacant).mapped();
      facts_.made_again(communicator.barrier->recorder.id());
    } else {
      const std::string name =
          communicator.barriers_left == 0
              ? communicator.made_name
              : joined_name(communicator.made_name, std::to_string(communicator.barriers_left));
      const BarrierId id{hash_name(name)};
      const bool world = communicator.made_name == "world";
      if (barriers_.contains(id)) throw Malformed("two communicators were made alike");
      numbering_.set(BarrierIdentity{id, key, communicator.reduction.group()->members,
                                     world ? 0 : communicator.created_ticks, name,
                                     communicator.own_name, communicator.named_ticks});
      if (!world) facts_.made(id, kinds_.path_of(communicator.site));
      communicator.barrier = &add(numbering_.barriers().at(id));
    }
    BarrierUse use = *communicator.barrier->use;
    use.holder = communicator.id;
    communicator.base = use.end;
    numbering_.set(use);
    numbering_.set(Binding{communicator.id, use.id, use.end});
  }
  ColumnRecorder& recorder = communicator.barrier->recorder;
  const std::uint64_t created_ticks = communicator.barrier->identity->created_ticks;
  if (recorder.next() == 0 && clock_.has_advanced()) {
    recorder.begin_by(std::max(began_, created_ticks != 0 ? clock_.at(created_ticks) : RunTime{}));
  }
  active_.emplace(recorder.id(), &recorder);
  return recorder;
}

ColumnRecorder& Barriers::of_marks(const NodeSet& markers, const Group& among) {
  std::string name(kMarkCall);
  if (const std::uint32_t lowest = markers.ranges().front().first; lowest != 0)
    name += ".rank" + std::to_string(lowest);
  const BarrierId id{hash_name(name)};
  if (!barriers_.contains(id)) {
    numbering_.set(BarrierIdentity{.id = id, .members = among.members, .made_name = name});
    add(numbering_.barriers().at(id));
  }
  // A saved step may name a generation that a predecessor's writer had not sealed.
  Barrier& barrier = barriers_.at(id);
  drop_unrecorded(barrier);
  return *active_.emplace(id, &barrier.recorder).first->second;
}

void Barriers::keep_count(const ColumnRecorder& of_marks) {
  numbering_.set(BarrierUse{of_marks.id(), 0, of_marks.next()});
}

ColumnRecorder* Barriers::find(std::string_view name) {
  const auto found = opened_.find(name);
  if (found == opened_.end()) return nullptr;
  ColumnRecorder& recorder = found->second->recorder;
  return active_.emplace(recorder.id(), &recorder).first->second;
}

void Barriers::on_mark(std::string_view barrier, Generation generation) {
  const auto found = opened_.find(barrier);
  if (found != opened_.end()) found->second->recorder.on_mark(generation);
}

void Barriers::on_finished(const Communicator& communicator) {
  if (communicator.barrier == nullptr) return;
  numbering_.on_finished(communicator.id);
  Barrier& barrier = *communicator.barrier;
  if (barrier.use->holder != communicator.id) return;  // It had finished in an earlier epoch too.
  if (!barrier.identity->own_name.empty()) {
    std::set<std::uint64_t>& freed = freed_names_[place_of(communicator)];
    if (freed.size() < kMostFreedNamesOfPlace) freed.insert(barrier.identity->key);
  }
  const std::uint64_t generations =
      communicator.strands ? communicator.strands->entered() : *communicator.generations;
  vacate(barrier, {barrier.use->id,
                   {},
                   std::max(communicator.base + generations, barrier.recorder.next()),
                   communicator.first_entered_ticks,
                   communicator.freed_ticks});
  drop_unrecorded(barrier);
}

ColumnRecorder& Barriers::walked(BarrierId barrier) {
  const auto found = barriers_.find(barrier);
  if (found == barriers_.end()) throw Malformed("a walk came back for no barrier");
  return found->second.recorder;
}

void Barriers::on_walked(Walk&& walk) {
  ColumnRecorder& recorder = walked(walk.id.barrier);
  recorder.on_walked(std::move(walk));
}

void Barriers::shed_walks(Walker& walker) {
  const std::size_t left = budget_.take_overdrawn();
  if (left == 0) return;
  const auto may_go = [&](const Walk& walk) {
    return walk.id.root == placement_.self() && ColumnRecorder::is_worth_shedding(walk);
  };
  std::vector<RunTime> times;
  for (const Walk& walk : walker.waiting()) {
    if (may_go(walk)) times.push_back(walk.triggered);
  }
  if (times.empty()) return;
  const auto newest = times.begin() + static_cast<std::ptrdiff_t>(std::min(left, times.size()) - 1);
  std::ranges::nth_element(times, newest);
  std::erase_if(walker.waiting(), [&](const Walk& walk) {
    if (!may_go(walk) || walk.triggered > *newest) return false;
    walked(walk.id.barrier).shed(walk.id.generation);
    return true;
  });
  flush();
}

void Barriers::open(Barrier& barrier, const std::string& granted) {
  const bool own = !granted.empty() && !opened_.contains(granted);
  BarrierIdentity named = *barrier.identity;
  named.log_name = own ? granted : named.made_name;
  numbering_.set(named);
  numbering_.commit();
  opened_.emplace(named.log_name, &barrier);
  barrier.recorder.open(named.log_name, facts_);
}

bool Barriers::open_if_named(Barrier& barrier) {
  const std::optional<std::string> granted = names_.granted(barrier.identity->key);
  if (granted) open(barrier, *granted);
  return granted.has_value();
}

void Barriers::open_named() {
  std::erase_if(unnamed_, [&](Barrier* barrier) { return open_if_named(*barrier); });
}

void Barriers::open_all() {
  for (Barrier* barrier : std::exchange(unnamed_, {})) open(*barrier, "");
}

void Barriers::flush() {
  numbering_.commit();
  std::erase_if(active_, [](const auto& entry) {
    entry.second->flush();
    return entry.second->idle();
  });
}

void Barriers::give_up_walks(const std::string& reason) {
  numbering_.commit();
  for (const auto& [id, recorder] : std::exchange(active_, {})) recorder->give_up_walks(reason);
}

void Barriers::close(const std::string& failure) {
  open_all();
  numbering_.commit();
  for (auto& [id, barrier] : barriers_) {
    drop_unrecorded(barrier);
    barrier.recorder.close(failure);
  }
  active_.clear();
}

}  // namespace lastin::agent
