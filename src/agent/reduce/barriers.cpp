#include "agent/reduce/barriers.h"

#include <utility>

namespace lastin::agent {
namespace {

std::uint64_t key_of(const Communicator& communicator) {
  return timeline::mixed(timeline::mixed(communicator.site, communicator.reduction.group()->hash),
                         hash_name(communicator.own_name));
}

// Several that are made at one go, and used one after the other, are not.
bool is_replaced(const Barrier& vacant, const Communicator& by) {
  return vacant.freed <= by.created ||
         (vacant.first_entered <= by.created && vacant.freed <= by.first_entered);
}

}  // namespace

void Barriers::on_named(Communicator& communicator) {
  // It was bound only so that `status` could say who is missing from its first generation.
  if (communicator.barrier != nullptr && communicator.barrier->key != key_of(communicator)) {
    communicator.barrier->recorder.waiting_for({});
    vacant_.emplace(communicator.barrier->key, communicator.barrier);
    communicator.barrier = nullptr;
    ++communicator.barriers_left;
  }
  if (communicator.own_name.empty()) return;
  names_.claim(key_of(communicator), communicator.own_name,
               communicator.reduction.group()->local.front());
}

ColumnRecorder& Barriers::bind(Communicator& communicator) {
  if (communicator.barrier == nullptr) {
    const std::uint64_t key = key_of(communicator);
    const auto [first, end] = vacant_.equal_range(key);
    const auto vacant = std::find_if(
        first, end, [&](const auto& entry) { return is_replaced(*entry.second, communicator); });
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
      Barrier made{{id, *communicator.reduction.group(), placement_,
                    world ? RunTime{} : communicator.created, buffer_records_, seldom_},
                   key,
                   name};
      const auto [place, added] = barriers_.emplace(id, std::move(made));
      if (!added) throw Malformed("two communicators were made alike");
      communicator.barrier = &place->second;
      if (!world) facts_.made(id, kinds_.path_of(communicator.site));
      if (!open_if_named(place->second)) unnamed_.push_back(&place->second);
    }
    communicator.base = communicator.barrier->recorder.next();
  }
  ColumnRecorder& recorder = communicator.barrier->recorder;
  recorder.begin_by(began_);
  active_.emplace(recorder.id(), &recorder);
  return recorder;
}

ColumnRecorder& Barriers::of_marks(const NodeSet& markers, const Group& among) {
  std::string name(kMarkCall);
  if (const std::uint32_t lowest = markers.ranges().front().first; lowest != 0)
    name += ".rank" + std::to_string(lowest);
  const BarrierId id{hash_name(name)};
  auto found = barriers_.find(id);
  if (found == barriers_.end()) {
    Barrier made{{id, among, placement_, RunTime{}, buffer_records_, seldom_}, 0, name};
    found = barriers_.emplace(id, std::move(made)).first;
    open(found->second, "");
  }
  return *active_.emplace(id, &found->second.recorder).first->second;
}

void Barriers::on_mark(std::string_view barrier, Generation generation) {
  const auto found = opened_.find(barrier);
  if (found != opened_.end()) found->second->recorder.on_mark(generation);
}

void Barriers::on_finished(const Communicator& communicator) {
  if (communicator.barrier == nullptr) return;
  communicator.barrier->first_entered = communicator.first_entered;
  communicator.barrier->freed = communicator.freed;
  vacant_.emplace(communicator.barrier->key, communicator.barrier);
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

void Barriers::open(Barrier& barrier, const std::string& granted) {
  const bool own = !granted.empty() && !opened_.contains(granted);
  const std::string& name = own ? granted : barrier.made_name;
  opened_.emplace(name, &barrier);
  barrier.recorder.open(name, facts_);
}

bool Barriers::open_if_named(Barrier& barrier) {
  const std::optional<std::string> granted = names_.granted(barrier.key);
  if (granted) open(barrier, *granted);
  return granted.has_value();
}

void Barriers::open_named() {
  std::erase_if(unnamed_, [&](Barrier* barrier) { return open_if_named(*barrier); });
}

void Barriers::flush() {
  std::erase_if(active_, [](const auto& entry) {
    entry.second->flush();
    return entry.second->idle();
  });
}

void Barriers::close(const std::string& failure) {
  for (Barrier* barrier : std::exchange(unnamed_, {})) open(*barrier, "");
  for (auto& [id, barrier] : barriers_) barrier.recorder.close(failure);
  active_.clear();
}

}  // namespace lastin::agent
