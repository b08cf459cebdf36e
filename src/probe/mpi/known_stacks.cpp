#include "probe/mpi/known_stacks.h"

#include <algorithm>

namespace lastin::mpi {
namespace {

// Of an unlimited stack, the system tells only how far away the next mapping is for now.
constexpr std::size_t kMostOwnStackBytes = std::size_t{1} << 30;

std::uint64_t key_of_siblings(const Caller& caller) {
  const std::uint64_t call = reinterpret_cast<std::uintptr_t>(caller.call) + caller.region_hash;
  return timeline::mixed(timeline::mixed(call, caller.stack[-1]),
                         reinterpret_cast<std::uintptr_t>(caller.stack));
}

}  // namespace

std::uint64_t KnownStacks::branch_by_value(std::uint32_t fork, const Caller& caller) const {
  const std::int32_t offset = words_[fork].offset;
  if (offset == 0) return branch_elsewhere(fork);
  return std::uint64_t{fork} << 33 | static_cast<std::uint32_t>(caller.stack[offset]);
}

std::uint64_t KnownStacks::branch_elsewhere(std::uint32_t fork) {
  return std::uint64_t{fork} << 33 | std::uint64_t{1} << 32;
}

KnownStacks::Search KnownStacks::find(const Caller& caller) const {
  const Siblings* const siblings = by_caller_.find(key_of_siblings(caller));
  if (siblings == nullptr) return {};
  Search search{.siblings = siblings->count};
  for (const std::uint32_t* next = &siblings->first; next != nullptr;) {
    const Stack& stack = stacks_[*next];
    const Word* const word = first_changed(stack.words, caller);
    if (word->offset == 0 && stack.fingerprint.digest == stack.fingerprint.digest_now(caller))
      return {&stack};
    search.fork = static_cast<std::uint32_t>(word - &words_[0]);
    next = branches_.find(branch_by_value(search.fork, caller));
    if (next == nullptr) next = branches_.find(branch_elsewhere(search.fork));
  }
  return search;
}

KnownStacks::Stack* KnownStacks::add(const Caller& caller, const Search& search,
                                     std::span<const std::int32_t> offsets) {
  if (!stacks_.make_room(1) || !words_.make_room(offsets.size() + 2)) return nullptr;
  Siblings* const siblings = by_caller_.insert(key_of_siblings(caller));
  if (siblings == nullptr) return nullptr;
  std::uint32_t* link = &siblings->first;
  if (siblings->count != 0) {
    const bool has_word = std::ranges::count(offsets, words_[search.fork].offset) > 0;
    link = branches_.insert(has_word ? branch_by_value(search.fork, caller)
                                     : branch_elsewhere(search.fork));
    if (link == nullptr) return nullptr;
  }
  *link = stacks_.size();
  ++siblings->count;

  if (words_.size() == 0) words_.push({});  // So that 0 can stand for none.
  Stack& stack = stacks_.push({.fingerprint = {caller.stack}, .words = words_.size()});
  for (const std::int32_t offset : offsets)
    words_.push({offset, static_cast<std::uint32_t>(caller.stack[offset])});
  words_.push({});

  Fingerprint& print = stack.fingerprint;
  const bool is_own = !offsets.empty() && own_stack_end_ - reinterpret_cast<std::uintptr_t>(
                                                               caller.stack + offsets.back()) <
                                              own_stack_bytes_;
  const std::size_t at_once = is_own ? std::min(offsets.size(), print.offsets.size()) : 0;
  std::copy_n(offsets.begin(), at_once, print.offsets.begin());
  print.digest = print.digest_now(caller);
  if (at_once < offsets.size()) print.outer = stack.words + static_cast<std::uint32_t>(at_once);
  return &stack;
}

void KnownStacks::clear() {
  words_.clear();
  stacks_.clear();
  by_caller_.clear();
  branches_.clear();
}

void KnownStacks::set_own_stack(std::span<const char> own) {
  own_stack_end_ = reinterpret_cast<std::uintptr_t>(own.data()) + own.size();
  own_stack_bytes_ = std::min(own.size(), kMostOwnStackBytes);
}

}  // namespace lastin::mpi
