#include "probe/mpi/call_sites.h"

#include <dlfcn.h>
#include <link.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "probe/mpi/python_stack.h"

namespace lastin::mpi {
namespace {

using timeline::mixed;
using timeline::Note;
using timeline::OpIndex;
using timeline::SiteIndex;

// Past this many, new sites lose their frames, and new regions their names.
constexpr std::size_t kMaxFullSites = timeline::kMaxIndexes - 1'024;
constexpr std::size_t kOpsInPool = 256;

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): under `notes_mutex`.
constinit FlatMap<SiteIndex> sites;
constinit FlatMap<std::uint16_t> modules;
constinit FlatMap<bool> layers;  // By load address.
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

struct Code {
  std::string_view file;  // Empty for the program itself.
  std::uintptr_t base = 0;
  bool known = false;
};

// Not dladdr, which searches the file's symbols too.
Code code_at(std::uintptr_t address) {
  Code code{.base = address};
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* wanted) {
        Code& found = *static_cast<Code*>(wanted);
        for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (part.p_type == PT_LOAD &&
              found.base - object->dlpi_addr - part.p_vaddr < part.p_memsz) {
            found = {object->dlpi_name, object->dlpi_addr, true};
            return 1;
          }
        }
        return 0;
      },
      &code);
  return code;
}

bool contains(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

bool in_mpi_layer(const Code& code, std::uintptr_t address) {
  {
    const Lock lock(process.notes_mutex);
    if (const bool* known = layers.find(code.base)) return *known;
  }
  const bool layer = CallSites::is_mpi_layer(address);
  const Lock lock(process.notes_mutex);
  if (bool* kept = layers.insert(code.base)) *kept = layer;
  return layer;
}

void add_frame(Note& site, const Code& code, std::uintptr_t address) {
  const Lock lock(process.notes_mutex);
  std::uint16_t* module = modules.insert(timeline::hash_bytes(code.file));
  if (module == nullptr || !code.known) return;
  if (*module == 0) {
    // The agent may have another working folder.
    std::array<char, PATH_MAX> path{};
    const bool found =
        realpath(code.file.empty() ? "/proc/self/exe" : code.file.data(), path.data()) != nullptr;
    Note note;
    note.bytes(found ? path.data() : code.file);
    *module = process.writer->add_module(note);
  }
  if (*module == 0) return;
  site.fixed(*module);
  site.fixed(std::uint64_t{address - code.base});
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

Note site_note(std::string_view call, std::string_view region) {
  Note note;
  note.text(call);
  note.text(region);
  return note;
}

SiteIndex index_of(const Note& full, const Note& brief) {
  const Lock lock(process.notes_mutex);
  const bool fits =
      sites.size() < kMaxFullSites || sites.find(timeline::hash_bytes(full.view())) != nullptr;
  const Note& note = fits ? full : brief;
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

    bool add(std::uintptr_t address, std::uintptr_t pointer) {
      const auto base = reinterpret_cast<std::uintptr_t>(stack.pointer);
      if (pointer < base) return true;  // One of our own.
      const Code code = code_at(address);
      if (address == 0 || contains(code.file, "/libc.so") || pointer - base > INT_MAX) return false;
      const std::uintptr_t* const above = stack.pointer + (pointer - base) / sizeof base;
      stack.offsets[words++] = static_cast<std::int32_t>(
          return_slot(std::exchange(callee, above), above, address) - stack.pointer);
      if (count > 0 || !in_mpi_layer(code, address)) {
        // mpi4py and ctypes only pass on Python's calls.
        python = python_is_loaded() && (contains(code.file, "/libffi") ||
                                        (count == 0 && contains(code.file, "/mpi4py/")));
        ++count;
        if (!python) add_frame(note, code, address);
      }
      return !python && count < kProgramFrames && words < kMaxWords;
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
  Note note = site_note(caller.call, region);
  if (unwind(caller, stack.fingerprint, note) || *caller.call == 0) {
    stack.site = index_of(note, site_note(caller.call, region.empty() ? "" : "other regions"));
  }
  return &stack;
}

SiteIndex CallSites::python_site(const Caller& caller, std::uint64_t digest) {
  if (python_sites_.size() == kMaxStacks) python_sites_.clear();
  SiteIndex* const site = python_sites_.insert(mixed(python_stack_hash(kProgramFrames), digest));
  if (site != nullptr && *site == 0) {
    Fingerprint again{caller.stack};
    Note note = site_note(caller.call, {});
    unwind(caller, again, note);
    add_python_frames(note, kProgramFrames);
    *site = index_of(note, site_note(caller.call, {}));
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
