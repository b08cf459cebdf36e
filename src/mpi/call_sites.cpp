#include "mpi/call_sites.h"

#include <dlfcn.h>
#include <link.h>
#include <unwind.h>

#include <functional>
#include <string_view>

#include "mpi/python_stack.h"

namespace lastin::mpi {
namespace {

constexpr std::size_t kMaxEntries = 8'192;

std::string_view file_holding(std::uintptr_t address) {
  dl_find_object found{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (_dl_find_object(reinterpret_cast<void*>(address), &found) != 0) return {};
  return found.dlfo_link_map->l_name;
}

bool contains(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

}  // namespace

SiteId SiteTable::add(Site site) {
  const std::lock_guard lock(mutex_);
  if (sites_.size() >= kMaxSites && !ids_.contains(site)) {
    site.frames.clear();
    site.script.clear();
    if (!site.region.empty()) site.region = "other regions";
  }
  const auto [place, added] = ids_.emplace(std::move(site), static_cast<SiteId>(sites_.size() + 1));
  if (added) sites_.push_back(&place->first);
  return place->second;
}

const Site& SiteTable::at(SiteId id) const {
  const std::lock_guard lock(mutex_);
  return *sites_.at(raw(id) - 1);
}

void SiteCache::clear() {
  by_caller_.clear();
  by_hash_.clear();
  entries_.clear();
  last_ = &entries_.emplace_back();
}

SiteCache::Entry* SiteCache::search(const char* call, const std::uintptr_t* stack) {
  // Arrays of varying size on the stack give one site many depths.
  if (entries_.size() == kMaxEntries) clear();
  auto& candidates = by_caller_[stack[-1] ^ (reinterpret_cast<std::uintptr_t>(stack) << 16)];
  for (Entry* candidate : candidates) {
    if (candidate->matches(call, stack)) return last_->next = candidate;
  }
  Entry& entry = entries_.emplace_back();
  entry.call = call;
  entry.stack = stack;
  std::vector<std::uintptr_t> frames = unwind(entry);
  if (frames.empty() || !contains(file_holding(frames.front()), "/mpi4py/")) {
    entry.site = table_.add({call, std::move(frames)});
  }
  candidates.push_back(&entry);
  return last_->next = &entry;
}

SiteId SiteCache::find_in_script(const char* call) {
  if (by_hash_.size() == kMaxEntries) by_hash_.clear();
  SiteId& site = by_hash_[mixed(python_stack_hash(kProgramFrames), hash_name(call))];
  if (site == SiteId{}) site = table_.add({.call = call, .script = python_places(kProgramFrames)});
  return site;
}

SiteId SiteCache::find_region(std::string_view name, const std::uintptr_t* stack) {
  if (by_hash_.size() == kMaxEntries) by_hash_.clear();
  SiteId& site = by_hash_[hash_name(name) ^ stack[-1]];
  if (site == SiteId{}) site = table_.add({nullptr, {stack[-1]}, std::string(name)});
  return site;
}

std::vector<std::uintptr_t> SiteCache::unwind(Entry& entry) {
  std::vector<std::uintptr_t> frames;
  std::function<bool(_Unwind_Context*)> visit = [&](_Unwind_Context* frame) {
    const std::uintptr_t address = _Unwind_GetIP(frame);
    const std::uintptr_t pointer = _Unwind_GetCFA(frame);
    const auto base = reinterpret_cast<std::uintptr_t>(entry.stack);
    if (pointer < base) return true;  // One of our own.
    const std::string_view file = file_holding(address);
    if (address == 0 || contains(file, "/libc.so")) return false;
    const auto index = static_cast<std::ptrdiff_t>((pointer - base) / sizeof address) - 1;
    entry.words[entry.count++] = {index, address};
    if (!frames.empty() || !contains(file, "/libmpi")) frames.push_back(address);
    return frames.size() < kProgramFrames && entry.count < entry.words.size();
  };
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* visitor) {
        return (*static_cast<decltype(visit)*>(visitor))(frame) ? _URC_NO_REASON : _URC_NORMAL_STOP;
      },
      &visit);
  return frames;
}

}  // namespace lastin::mpi
