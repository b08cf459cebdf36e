#include "mpi/communicators.h"

#include <fmt/format.h>

#include <array>

namespace lastin::mpi {
namespace {

constexpr std::array kOriginWords{"dup",   "split", "create", "cart",
                                  "graph", "merge", "group",  "inter"};

NodeSet set_of(const std::vector<NodeId>& nodes) {
  NodeSet set;
  for (const NodeId node : nodes) set.add(node);
  return set;
}

}  // namespace

std::string joined_name(std::string_view stem, std::string_view suffix) {
  if (stem.size() + 1 + suffix.size() <= kMaxNameBytes) return fmt::format("{}.{}", stem, suffix);
  return fmt::format("{:016x}.{}", hash_name(stem), suffix);
}

Communicators::Communicators(Handle world, std::uint32_t ranks) {
  const NodeSet all = NodeSet::of_range(NodeId{0}, NodeId{ranks - 1});
  by_handle_[world] = std::make_shared<Communicator>(
      Communicator{BarrierId{hash_name("world")}, "world", "", all, all.nodes()});
}

void Communicators::look_up(Handle handle) {
  const auto found = by_handle_.find(handle);
  last_handle_ = handle;
  last_ = found == by_handle_.end() ? nullptr : found->second;
}

std::shared_ptr<Communicator> Communicators::apply(const CommunicatorChange& change) {
  auto changed =
      change.what == CommunicatorChange::What::created ? create(change) : find(change.handle);
  if (change.what == CommunicatorChange::What::named) {
    if (changed && changed->made_name != "world") changed->own_name = change.name;
  } else if (change.what == CommunicatorChange::What::created && changed) {
    by_handle_[change.handle] = changed;
  } else {
    if (changed) changed->freed = true;
    by_handle_.erase(change.handle);
  }
  look_up(change.handle);
  return changed;
}

std::shared_ptr<Communicator> Communicators::create(const CommunicatorChange& change) {
  const std::shared_ptr<Communicator> parent = find(change.parent);
  const bool of_parent = change.origin < Origin::group;
  if (of_parent && !parent) return nullptr;
  // Ranks that get no communicator from the call must count it too.
  const std::uint32_t ordinal = of_parent ? parent->children++ : 0;
  const bool copy = change.origin == Origin::dup;
  if (change.local.empty() && !copy) return nullptr;

  auto made = std::make_shared<Communicator>();
  const NodeSet local = set_of(change.local);
  const NodeSet remote = set_of(change.remote);
  made->members = copy ? parent->members : local;
  made->members.add(remote);
  made->peers = copy ? parent->peers : change.remote.empty() ? change.local : change.remote;
  const char* word = kOriginWords.at(raw(change.origin));
  if (of_parent) {
    std::string suffix = fmt::format("{}{}", word, ordinal);
    if (made->members != parent->members) {
      suffix += fmt::format(".rank{}", made->members.ranges().front().first);
    }
    made->made_name = joined_name(parent->made_name, suffix);
  } else {
    const std::uint64_t groups =
        hash_name(fmt::format("{} {} {}", std::min(local, remote).to_string(),
                              std::max(local, remote).to_string(), change.tag));
    made->made_name = fmt::format("{}{}.rank{}.{:08x}", word, made_of_groups_[groups]++,
                                  made->members.ranges().front().first, groups >> 32);
  }
  made->id = BarrierId{hash_name(made->made_name)};
  return made;
}

}  // namespace lastin::mpi
