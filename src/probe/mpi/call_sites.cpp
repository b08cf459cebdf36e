#include "probe/mpi/call_sites.h"

#include <unwind.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "probe/mpi/loaded_code.h"
#include "probe/mpi/python_frames.h"

namespace lastin::mpi {
namespace {

using timeline::mixed;
using timeline::Note;
using timeline::OpIndex;
using timeline::SiteIndex;

// Past this many, new sites lose their frames, and new regions their names.
constexpr std::size_t kMaxFullSites = timeline::kMaxIndexes - 1'024;
// Regions lose their names past this many ops too. A name in every step would take them all, and
// then no collective could be told from another.
constexpr std::size_t kMostOpsForNewRegions = 3 * timeline::kMaxIndexes / 4;
constexpr std::size_t kOpsInPool = 256;
constexpr std::size_t kMostLibraryFrames = 64;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): under `notes_mutex`.
constinit FlatMap<SiteIndex> sites;

void add_frame(Note& site, const Code& code) {
  const std::uint16_t module = code.module();
  if (module == 0) return;
  site.fixed(module);
  site.fixed(code.offset());
}

// Where `address` is kept by the frame that lies from `low` up to `high` and returns to it.
const std::uintptr_t* return_slot([[maybe_unused]] const std::uintptr_t* low,
                                  const std::uintptr_t* high,
                                  [[maybe_unused]] std::uintptr_t address) {
#ifdef __aarch64__
  // Anywhere, but mostly near the bottom, and with a signature in its top 16 bits or without.
  return std::find_if(low, high - 1,
                      [&](std::uintptr_t word) { return (word ^ address) << 16 == 0; });
#else
  return high - 1;
#endif
}

void begin_site(Note& note, std::string_view call, std::string_view region) {
  note.clear();
  note.text(call);
  note.text(region);
}

// If the table is nearly full, the note is cut down to the other two.
SiteIndex index_of(Note& note, std::string_view call, std::string_view region) {
  const Lock lock(process.notes_mutex);
  const bool crowded = sites.size() >= kMaxFullSites ||
                       (!region.empty() && process.segment->ops_used.load(
                                               std::memory_order_relaxed) >= kMostOpsForNewRegions);
  if (crowded && sites.find(timeline::hash_bytes(note.view())) == nullptr) {
    begin_site(note, call, region);
  }
  SiteIndex* index = sites.insert(timeline::hash_bytes(note.view()));
  if (index != nullptr && *index == 0) *index = process.writer->add_site(note);
  return index != nullptr ? *index : 0;
}

}  // namespace

bool CallSites::unwind(const Caller& caller, Fingerprint& stack, Note& note) {
  struct Frames {
    Fingerprint& stack;
    Note& note;
    std::size_t words = 0;
    std::size_t count = 0;
    bool python = false;
    const std::uintptr_t* callee = stack.pointer - 1;  // Where the frame before begins.
    bool in_executable = false;                        // Some frame so far was.
    std::uintptr_t entry = 0;                          // The last library frame that was left out.

    // Whether to go on. A library can be any number of frames deep where it calls MPI.
    bool add_outer(std::uintptr_t address, const Code& code, const std::uintptr_t* slot) {
      if (!code.is_executable()) {
        entry = address;
        return !in_executable && ++count < kMostLibraryFrames;
      }
      if (!std::exchange(in_executable, true)) add_frame(note, Code(entry));
      stack.offsets[words++] = static_cast<std::int32_t>(slot - stack.pointer);
      add_frame(note, code);
      return words < kMaxWords;
    }

    bool add(std::uintptr_t address, std::uintptr_t pointer) {
      const auto base = reinterpret_cast<std::uintptr_t>(stack.pointer);
      if (pointer < base) return true;  // One of our own.
      const Code code(address);
      if (address == 0 || code.file_contains("/libc.so") || pointer - base > INT_MAX) return false;
      const std::uintptr_t* const above = stack.pointer + (pointer - base) / sizeof base;
      const std::uintptr_t* const slot = return_slot(std::exchange(callee, above), above, address);
      if (count >= kProgramFrames) return add_outer(address, code, slot);
      // MPI and a wrapper also lie between a callback and the program's call that led to it.
      const bool programs = !code.is_probe() && !code.in_mpi_layer();
      if (programs || (count == 0 && words < kMaxWords - kProgramFrames)) {
        stack.offsets[words++] = static_cast<std::int32_t>(slot - stack.pointer);
      }
      if (programs) {
        if (count == 0) code.note_as_programs();
        // mpi4py and ctypes only pass on Python's calls.
        python = python_frames_are_known() &&
                 (code.file_contains("/libffi") || (count == 0 && code.file_contains("/mpi4py/")));
        ++count;
        if (!python) add_frame(note, code);
        in_executable = in_executable || code.is_executable();
        entry = address;
      }
      const bool goes_further = !in_executable && words < kMaxWords && !python_frames_are_known();
      return !python && (count < kProgramFrames || goes_further);
    }
  } frames{stack, note};
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* all) {
        const bool more =
            static_cast<Frames*>(all)->add(_Unwind_GetIP(frame), _Unwind_GetCFA(frame));
        return more ? _URC_NO_REASON : _URC_NORMAL_STOP;
      },
      &frames);
  stack.digest = stack.digest_now(caller);
  return !frames.python;
}

const CallSites::Stack* CallSites::stack_of(const Caller& caller, std::string_view region) {
  // Arrays of varying size on the stack give one site many depths.
  if (stacks_used_ == kMaxStacks) {
    stacks_used_ = 0;
    by_caller_.clear();
  }
  Stack** first = by_caller_.insert(caller.stack[-1] ^ caller.region_hash ^
                                    reinterpret_cast<std::uintptr_t>(caller.stack) << 16);
  if (first == nullptr || stacks_.data() == nullptr) return nullptr;
  for (const Stack* stack = *first; stack != nullptr; stack = stack->sibling) {
    if (stack->fingerprint.matches(caller)) return stack;
  }
  Stack& stack = stacks_.data()[stacks_used_++];
  stack = {.fingerprint = {caller.stack}, .sibling = *first};
  *first = &stack;
  begin_site(note_, caller.call, region);
  if (unwind(caller, stack.fingerprint, note_) || *caller.call == 0) {
    stack.site = index_of(note_, caller.call, region.empty() ? "" : "other regions");
  }
  return &stack;
}

SiteIndex CallSites::python_site(const Caller& caller, std::uint64_t digest) {
  if (python_sites_.size() == kMaxStacks) python_sites_.clear();
  SiteIndex* const site = python_sites_.insert(mixed(python_stack_hash(kProgramFrames), digest));
  if (site != nullptr && *site == 0) {
    Fingerprint again{caller.stack};
    begin_site(note_, caller.call, {});
    unwind(caller, again, note_);
    add_python_frames(note_, kProgramFrames);
    *site = index_of(note_, caller.call, {});
  }
  return site != nullptr ? *site : 0;
}

OpIndex CallSites::find(const Caller& caller, std::string_view region) {
  const Stack* stack = stack_of(caller, region);
  if (stack != nullptr && stack->site != 0) return advance(stack->site, stack->fingerprint);
  return advance(python_site(caller, stack != nullptr ? stack->fingerprint.digest : 0), {});
}

void CallSites::begin_region() {
  if (++depth_ < regions_.size()) regions_[depth_] = last_ != &start_ ? last_->site : unlisted_;
  region_ = regions_[std::min(depth_, regions_.size() - 1)];
}

void CallSites::end_region() {
  depth_ -= depth_ > 0 ? 1 : 0;
  region_ = regions_[std::min(depth_, regions_.size() - 1)];
}

CallSites::Op* CallSites::add_op(SiteIndex site) {
  if (pool_left_ == 0) {
    pool_ = static_cast<Op*>(std::aligned_alloc(alignof(Op), kOpsInPool * sizeof(Op)));
    if (pool_ == nullptr) return nullptr;
    pool_left_ = kOpsInPool;
  }
  --pool_left_;
  const Lock lock(process.notes_mutex);
  *pool_ = {
      &start_, {}, site, region_, process.writer->add_op({last_->site, site, region_, lane_})};
  return pool_++;
}

OpIndex CallSites::advance(SiteIndex site, const Fingerprint& stack) {
  const std::uint64_t key = std::uint64_t{last_->site} << 32 | std::uint64_t{site} << 16 | region_;
  Op** op = ops_.size() < timeline::kMaxIndexes ? ops_.insert(key) : ops_.find(key);
  if (op != nullptr && *op == nullptr) *op = add_op(site);
  if (op == nullptr || *op == nullptr) return unlisted_ = site, take(&start_);
  (*op)->stack = stack;
  last_->next = *op;
  return take(*op);
}

void CallSites::restart() {
  ops_.each_key([&](std::uint64_t key) {
    if (Op* op = *ops_.find(key)) op->stack = {};
  });
  stacks_used_ = 0;
  by_caller_.clear();
  take(&start_);
  depth_ = region_ = 0;
}

}  // namespace lastin::mpi
