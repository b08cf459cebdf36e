#include "probe/mpi/call_sites.h"

#include <algorithm>

#include "os/own_stack.h"
#include "probe/mpi/python_frames.h"
#include "timeline/call_names.h"
#include "timeline/libraries.h"

namespace lastin::mpi {
namespace {

using timeline::kInnerFrames;
using timeline::kMaxIndexes;
using timeline::may_begin_generation;
using timeline::mixed;
using timeline::Note;
using timeline::OpIndex;
using timeline::SiteIndex;

// Steps are told by their collectives, so as the tables of sites and ops fill, all else gives way
// first. Past these many of either, other new calls lose their outer frames,
constexpr std::size_t kMostForWholeStacks = kMaxIndexes / 2;
// new regions their names, since there may be one for every step,
constexpr std::size_t kMostForNewRegions = 3 * kMaxIndexes / 4;
// and other new calls their frames and their ops. A collective then has one op, whatever came
// before.
constexpr std::size_t kMostForOtherCalls = kMaxIndexes - 1'536;
// Past this many sites, a new collective has only its call's name too.
constexpr std::size_t kMaxFullSites = kMaxIndexes - 512;
// A recursion that branches has a new stack for every call, and each takes microseconds to unwind.
constexpr std::size_t kMostRecursiveSiblings = 64;
constexpr std::size_t kMostPythonStacks = 8'192;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): under `notes_mutex`.
constinit FlatMap<SiteIndex> sites;

SiteIndex index_of(SiteFrames& frames, std::string_view call, bool begins_region) {
  Note& note = frames.note();
  const std::size_t short_bytes = note.view().size();
  frames.add_callers();
  const Lock lock(process.notes_mutex);
  const std::size_t used = std::max<std::size_t>(sites.size(), process.segment->ops_used);
  const bool collective = may_begin_generation(call);
  const auto is_new = [&] { return sites.find(timeline::hash_bytes(note.view())) == nullptr; };
  if (!collective && used >= kMostForWholeStacks && is_new()) frames.leave_out_callers(short_bytes);
  const bool crowded = collective
                           ? sites.size() >= kMaxFullSites
                           : used >= (begins_region ? kMostForNewRegions : kMostForOtherCalls);
  if (crowded && is_new()) {
    note.clear();
    note.text(call);
    note.text(begins_region ? "other regions" : "");
  }
  SiteIndex* index = sites.insert(timeline::hash_bytes(note.view()));
  if (index != nullptr && *index == 0) *index = process.writer->add_site(note);
  return index != nullptr ? *index : 0;
}

}  // namespace

void CallSites::forget_stacks() {
  ops_.each_key([&](std::uint64_t key) { (*ops_.find(key))->stack = {}; });
  stacks_.clear();
}

const KnownStacks::Stack* CallSites::stack_of(const Caller& caller, std::string_view region) {
  if (stacks_.is_full()) forget_stacks();
  const KnownStacks::Search search = stacks_.find(caller);
  if (search.found != nullptr) return search.found;
  frames_.unwind(caller.call, region, caller.stack,
                 search.siblings < kMostRecursiveSiblings ? SiteFrames::Recursion::fold
                                                          : SiteFrames::Recursion::stop);
  KnownStacks::Stack* const stack =
      stacks_.add(caller, search, frames_.words().subspan(frames_.words().empty() ? 0 : 1));
  if (stack == nullptr) return nullptr;
  stack->frames = mixed(timeline::hash_bytes(frames_.note().view()), frames_.callers_hash());
  stack->deep = frames_.words().size() > kInnerFrames;
  if (!frames_.is_pythons() || *caller.call == 0) {
    stack->site = index_of(frames_, caller.call, !region.empty());
  }
  return stack;
}

SiteIndex CallSites::python_site(const Caller& caller, const KnownStacks::Stack* stack) {
  if (python_sites_.size() == kMostPythonStacks) python_sites_.clear();
  // A library that is some frames deep may make thousands of calls for one of Python's.
  const bool deep = stack != nullptr && stack->deep;
  SiteIndex* const site = python_sites_.insert(
      mixed(python_stack_hash(SiteFrames::kMostPythonFrames, deep ? 1 : kInnerFrames),
            stack != nullptr ? stack->frames : 0));
  if (site != nullptr && *site == 0) {
    frames_.unwind(caller.call, {}, caller.stack);
    frames_.add_pythons_frames();
    *site = index_of(frames_, caller.call, false);
  }
  return site != nullptr ? *site : 0;
}

OpIndex CallSites::find(const Caller& caller, std::string_view region) {
  const KnownStacks::Stack* stack = stack_of(caller, region);
  if (stack != nullptr && stack->site != 0) return advance(caller, stack->site, stack->fingerprint);
  return advance(caller, python_site(caller, stack), {});
}

void CallSites::begin_region() {
  if (++depth_ < regions_.size()) regions_[depth_] = last_ != &start_ ? last_->site : unlisted_;
  region_ = regions_[std::min(depth_, regions_.size() - 1)];
}

void CallSites::end_region() {
  depth_ -= depth_ > 0 ? 1 : 0;
  region_ = regions_[std::min(depth_, regions_.size() - 1)];
}

CallSites::Op* CallSites::add_op(const Caller& caller, SiteIndex site) {
  const bool crowded = process.segment->ops_used >= kMostForOtherCalls;
  if (crowded && !may_begin_generation(caller.call)) return nullptr;
  const SiteIndex from = crowded ? 0 : last_->site;
  if (Op* const* known = ops_.find(op_key(from, site))) return *known;
  if (pool_ == nullptr)
    pool_ = static_cast<Op*>(std::aligned_alloc(alignof(Op), kMaxIndexes * sizeof(Op)));
  if (pool_ == nullptr) return nullptr;
  Op** const place = ops_.size() < kMaxIndexes ? ops_.insert(op_key(from, site)) : nullptr;
  if (place == nullptr) return nullptr;
  Op* const op = pool_ + ops_.size() - 1;
  const Lock lock(process.notes_mutex);
  *op = {&start_, {}, site, region_, process.writer->add_op({from, site, region_, lane_})};
  return *place = op;
}

OpIndex CallSites::advance(const Caller& caller, SiteIndex site, const Fingerprint& stack) {
  Op* const* const known = ops_.find(op_key(last_->site, site));
  Op* const op = known != nullptr ? *known : add_op(caller, site);
  if (op == nullptr) return unlisted_ = site, take(&start_);
  op->stack = stack;
  follow_by(op);
  return take(op);
}

void CallSites::restart() {
  forget_stacks();
  take(&start_);
  depth_ = region_ = 0;
  stacks_.set_own_stack(own_stack());
}

}  // namespace lastin::mpi
