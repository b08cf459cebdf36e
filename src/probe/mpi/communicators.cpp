#include "probe/mpi/communicators.h"

#include <numeric>
#include <utility>

#include "probe/mpi/agent_link.h"

namespace lastin::mpi {
namespace {

using timeline::mixed;
using timeline::Origin;
using Ranks = Buffer<std::uint32_t>;

std::uint64_t hash_of(std::span<const std::uint32_t> ranks) {
  return std::accumulate(ranks.begin(), ranks.end(), std::uint64_t{1}, mixed);
}

// Empty if any of the group is outside the world, as after MPI_Comm_spawn.
Ranks world_ranks(MPI_Group group) {
  MPI_Group world{};
  PMPI_Comm_group(MPI_COMM_WORLD, &world);
  int size = 0;
  PMPI_Group_size(group, &size);
  const Buffer<int> ranks(size);
  Ranks translated(ranks.span().size());
  std::iota(ranks.span().begin(), ranks.span().end(), 0);
  PMPI_Group_translate_ranks(group, static_cast<int>(translated.span().size()), ranks.data(), world,
                             reinterpret_cast<int*>(translated.data()));
  PMPI_Group_free(&world);
  if (std::ranges::count(translated.span(), MPI_UNDEFINED) > 0) return Ranks(0);
  return translated;
}

Ranks world_ranks(int (*group_of)(MPI_Comm, MPI_Group*), MPI_Comm comm) {
  MPI_Group group{};
  group_of(comm, &group);
  Ranks ranks = world_ranks(group);
  PMPI_Group_free(&group);
  return ranks;
}

Communicator* copy_of(const Communicator& communicator) {
  Communicator* const made = Buffer<Communicator>(0).release();
  if (made == nullptr) return process.give_up(), nullptr;
  *made = communicator;
  return made;
}

}  // namespace

Ranks makers_among(MPI_Group own, std::optional<MPI_Group> other) {
  // These are for the program's own call to refuse.
  const auto is_null = [](MPI_Group group) { return group == MPI_GROUP_NULL || !group; };
  int place = MPI_UNDEFINED;
  if (!is_null(own) && !(other && is_null(*other))) PMPI_Group_rank(own, &place);
  if (place == MPI_UNDEFINED) return Ranks(0);
  const Ranks first = world_ranks(own);
  const Ranks second = other ? world_ranks(*other) : Ranks(0);
  if (first.span().empty() || (other && second.span().empty())) return Ranks(0);
  Ranks all(first.span().size() + second.span().size());
  if (!all.span().empty()) {
    std::ranges::copy(second.span(), std::ranges::copy(first.span(), all.data()).out);
  }
  return all;
}

bool is_within_world(MPI_Comm inter) {
  return !world_ranks(PMPI_Comm_group, inter).span().empty() &&
         !world_ranks(PMPI_Comm_remote_group, inter).span().empty();
}

Communicator* Communicators::add(std::uint64_t handle, const Communicator& communicator) {
  freed(handle);  // Another thread's call that has freed it may not have returned yet.
  Communicator** place = by_handle_.insert(handle);
  if (place == nullptr) return process.give_up(), nullptr;
  last_handle_ = handle;
  return last_ = *place = copy_of(communicator);
}

// `made` is null if there was no memory.
void Communicators::announce(Communicator* made, const Birth& birth,
                             timeline::Change::Creation creation) {
  if (made == nullptr) return;
  if (first_free_slot_ != 0) {
    made->slot = first_free_slot_;
    first_free_slot_ = next_free_slot_[first_free_slot_];
  } else {
    made->slot = ++slots_;
  }
  if (made->slot == 0 || made->members == 0) return process.give_up();
  made->tally_slot = made->slot;
  made->tally_id = made->id;
  creation.id = made->id;
  creation.tag = birth.tag;
  creation.members = made->members;
  creation.op = birth.op;
  creation.origin = birth.origin;
  process.writer->created(made->slot, birth.ticks, creation);
  if (process.writer->must_rouse_reader()) continue_agent();
}

// Sorts them.
timeline::GroupIndex Communicators::group_of(std::span<std::uint32_t> ranks) {
  std::ranges::sort(ranks);
  timeline::GroupIndex* group = groups_.insert(hash_of(ranks));
  const Lock lock(process.notes_mutex);
  if (group != nullptr && *group == 0) *group = process.writer->add_group(ranks);
  return group != nullptr ? *group : 0;
}

Peers Communicators::peers_of(std::span<const std::uint32_t> ranks) {
  Peers peers{static_cast<std::uint32_t>(ranks.size()), ranks[0],
              ranks[ranks.size() > 1 ? 1 : 0] - ranks[0]};
  std::uint32_t rank = 0;
  while (rank < peers.size && peers.at(rank) == ranks[rank]) ++rank;
  if (rank == peers.size) return peers;
  const std::uint32_t** kept = listed_.insert(hash_of(ranks));
  if (kept != nullptr && *kept == nullptr) {
    Ranks copy(ranks.size());
    std::copy_n(ranks.begin(), copy.span().size(), copy.data());
    *kept = copy.release();
  }
  if (kept == nullptr || *kept == nullptr) return {};
  peers.listed = *kept;
  return peers;
}

void Communicators::add_world(std::uint32_t ranks, const Birth& birth) {
  const Ranks all(ranks);
  std::iota(all.span().begin(), all.span().end(), 0U);
  announce(add(bits_of(MPI_COMM_WORLD), {mixed(1, 1), {ranks, 0, 1}, group_of(all.span())}), birth,
           {});
}

Communicator* Communicators::invent(std::string_view name, std::uint32_t number,
                                    timeline::OpIndex op) {
  const Communicator* const world = find(MPI_COMM_WORLD);
  if (world == nullptr) return nullptr;
  const std::uint64_t id = mixed(world->id, timeline::hash_bytes(name));
  Communicator* const made = add(id, {id, world->peers, world->members});
  const std::uint64_t ticks = process.system.ticks();
  announce(made, {Origin::dup, op, ticks}, {.ordinal = INT32_MAX - number, .parent = world->slot});
  if (made != nullptr) process.writer->named(made->slot, ticks, name);
  return made;
}

void Communicators::created(Communicator* parent, MPI_Comm made, const Birth& birth) {
  // Ranks that get no communicator from the call must count it too.
  timeline::Change::Creation creation{};
  if (parent != nullptr) creation = {.ordinal = parent->children++, .parent = parent->slot};
  if (made == MPI_COMM_NULL) return;
  // MPI_Comm_idup's result may not be used yet.
  if (birth.origin == Origin::dup) {
    const Communicator copy{mixed(parent->id, creation.ordinal), parent->peers, parent->members,
                            parent->inter};
    return announce(add(bits_of(made), copy), birth, creation);
  }

  int inter = 0;
  PMPI_Comm_test_inter(made, &inter);
  const Ranks local = world_ranks(PMPI_Comm_group, made);
  const Ranks remote = inter != 0 ? world_ranks(PMPI_Comm_remote_group, made) : Ranks(0);
  const Ranks all(local.span().size() + remote.span().size());
  if (all.span().empty() || local.span().empty() || (inter != 0 && remote.span().empty())) {
    return freed(bits_of(made));
  }
  std::ranges::copy(remote.span(), std::ranges::copy(local.span(), all.data()).out);
  Communicator communicator{.peers = peers_of(inter != 0 ? remote.span() : local.span()),
                            .inter = inter != 0};
  communicator.members = group_of(all.span());
  creation.own_side = group_of(local.span());
  std::uint64_t stem = parent != nullptr ? parent->id : 0;
  if (parent == nullptr) {
    std::ranges::sort(remote.span());
    // Not their sum, which is the same for many pairs of groups.
    const std::uint64_t own = hash_of(local.span());
    const std::uint64_t other = hash_of(remote.span());
    stem = mixed(mixed(std::min(own, other), std::max(own, other)), birth.tag);
    std::uint32_t* count = made_from_groups_.insert(stem);
    if (count == nullptr) return process.give_up();
    creation.ordinal = (*count)++;
  }
  communicator.id = mixed(mixed(stem, creation.ordinal), all.span().front() + 1);
  announce(add(bits_of(made), communicator), birth, creation);
}

timeline::Forming* Communicators::begin_forming(std::span<std::uint32_t> ranks) {
  std::ranges::sort(ranks);
  if (ranks.empty() || std::ranges::adjacent_find(ranks) != ranks.end()) return nullptr;
  const timeline::GroupIndex group = group_of(ranks);
  if (group == 0) return nullptr;
  timeline::Segment& segment = *process.segment;
  ++segment.formings[group].entered;
  segment.highest_forming = std::max(segment.highest_forming.load(), group);
  return &segment.formings[group];
}

void Communicators::opened(const Communicator& parent, std::uint64_t handle) {
  add(handle, {.id = mixed(~parent.id, parent.collectives),
               .peers = parent.peers,
               .members = parent.members,
               .tally_slot = parent.tally_slot,
               .tally_id = parent.tally_id});
}

Communicator* Communicators::persistent(Communicator& parent, bool generation, const Birth& birth) {
  Communicator* const made = copy_of({.id = mixed(~parent.id, parent.collectives),
                                      .peers = parent.peers,
                                      .members = parent.members,
                                      .inter = parent.inter,
                                      .whole = &parent,
                                      .tally_slot = parent.tally_slot,
                                      .tally_id = parent.tally_id});
  if (made != nullptr) ++parent.holders;
  if (generation) announce(made, birth, {.parent = parent.slot});
  return made;
}

bool Communicators::failed(Communicator& communicator, bool generation, int error) {
  constexpr std::array kRefusals{MPI_ERR_ARG,   MPI_ERR_ASSERT, MPI_ERR_BUFFER,   MPI_ERR_COMM,
                                 MPI_ERR_COUNT, MPI_ERR_DIMS,   MPI_ERR_DISP,     MPI_ERR_GROUP,
                                 MPI_ERR_INFO,  MPI_ERR_OP,     MPI_ERR_RANK,     MPI_ERR_REQUEST,
                                 MPI_ERR_ROOT,  MPI_ERR_SIZE,   MPI_ERR_TOPOLOGY, MPI_ERR_TYPE};
  int kind = MPI_SUCCESS;
  PMPI_Error_class(error, &kind);
  if (std::ranges::count(kRefusals, kind) == 0) return false;
  if (generation) {
    process.writer->refused(communicator.slot, process.system.ticks(), --communicator.generations);
  } else {
    --communicator.collectives;
    process.writer->tally(communicator.tally_slot, communicator.tally_id, -1);
  }
  return true;
}

void Communicators::freed(std::uint64_t handle) {
  Communicator** found = by_handle_.find(handle);
  if (found == nullptr || *found == nullptr) return;
  release(**found);
  *found = nullptr;
  look_up(handle);
}

void Communicators::release(Communicator& communicator) {
  for (Communicator* next = &communicator; next != nullptr && --next->holders == 0;) {
    if (next->slot != 0) {
      process.writer->freed(next->slot, process.system.ticks(), next->generations);
      next_free_slot_[next->slot] = first_free_slot_;
      first_free_slot_ = next->slot;
    }
    std::free(std::exchange(next, next->whole));
  }
}

}  // namespace lastin::mpi
