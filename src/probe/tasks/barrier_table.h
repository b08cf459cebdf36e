// The barriers that one node has made, or has been sent messages about.
#pragma once

#include <fmt/format.h>

#include <map>
#include <stdexcept>

#include "base/hot_heap.h"
#include "probe/tasks/barrier_endpoint.h"

namespace lastin {

// `State` is a BarrierEndpoint, made from its id, the core and `Link`. References stay valid.
template <class State, class Link>
class BarrierTable {
 public:
  static constexpr std::size_t kMax = 16'384;

  BarrierTable(Core& core, Link& link) : core_(core), link_(link) {}

  // Throws std::invalid_argument if it is new and there is no room.
  State& operator[](BarrierId id) {
    if (State* state = find_or_add(id)) return *state;
    throw std::invalid_argument(fmt::format("a node may have {} barriers: {}", kMax, kRemedy));
  }

  // Takes a message from before its barrier id.
  void on_message(MessageType type, const Envelope& envelope, ByteReader& in) {
    const auto id = in.fixed<BarrierId>();
    if (type == MessageType::join && in.remaining() > sizeof(std::uint64_t)) {
      in.fixed<std::uint64_t>();
      return take_root(id, envelope.from, in.text());
    }
    if (State* state = find_or_add(id)) {
      return state->on_message(type, envelope, in);
    }
    if (lane_of(type) == Lane::profiler) throw Malformed("it names a barrier too many");
    core_.fail(core_.config().self, fmt::format("serves more than {} barriers: {}", kMax, kRemedy));
  }

  void on_tick() {
    for (auto& [id, state] : states_) state.on_tick();
  }

  void each(auto visit) const {
    for (const auto& [id, state] : states_) visit(state);
  }

 private:
  static constexpr std::size_t kMaxRoots = 1U << 20;  // Further ones are not compared.
  static constexpr const char* kRemedy = "use one barrier's generations for the steps";

  // On node 0, which hears of the whole run's barriers, and so cannot have a State for each.
  void take_root(BarrierId id, NodeId root, std::string_view name) {
    if (roots_.size() == kMaxRoots && !roots_.contains(id)) return;
    if (const auto [known, fresh] = roots_.try_emplace(id, root); !fresh) {
      core_.fail(root, fmt::format("made barrier \"{}\" with other options than node {}", name,
                                   raw(known->second)));
    }
  }

  State* find_or_add(BarrierId id) {
    if (states_.size() == kMax && !states_.contains(id)) return nullptr;
    return &states_.try_emplace(id, id, core_, link_).first->second;
  }

  Core& core_;
  Link& link_;
  HotMap<BarrierId, State> states_;
  std::map<BarrierId, NodeId> roots_;
};

}  // namespace lastin
