#include "serve/sources.h"

#include <algorithm>

#include "query/steps/components.h"
#include "store/reader/run_pattern.h"

namespace lastin::serve {
namespace {

constexpr std::chrono::seconds kKeptFor{1};
constexpr std::size_t kMaxKept = 64;
// Each may hold tens of megabytes of steps.
constexpr std::size_t kMaxKeptLonger = 4;

}  // namespace

Sources::Opened Sources::open(const std::string& run, const std::string& barrier,
                              const std::optional<std::string>& component) {
  if (component && barrier != query::kStep)
    throw BadInput("a component chooses steps; give `step` in place of the barrier");
  const Name name(run, barrier, component);
  const Clock::time_point began = Clock::now();
  std::optional<Kept> kept;
  if (const std::lock_guard lock(mutex_); kept_.contains(name)) kept = kept_.at(name);
  if (kept && began < kept->looked_up_at + kKeptFor) return kept->opened;

  const Run found = reader_.find_run(run);
  const auto state = found.note ? reader_.final_state(found.info.id) : std::nullopt;
  if (!kept || !state || kept->opened.final_state != state) {
    const std::string exact = full_name(found.info);
    kept = {{component ? query::open_component(reader_, exact, *component)
                       : query::open_barrier(reader_, exact, barrier),
             state}};
    // Its steps may have been opened while collectors were away, and are not looked at again.
    if (state && !kept->opened.source.progress().doubt.empty()) kept->opened.final_state.reset();
  }
  kept->looked_up_at = Clock::now();
  keep(name, *kept);
  return kept->opened;
}

void Sources::keep(const Name& name, Kept kept) {
  const std::lock_guard lock(mutex_);
  std::vector<Clock::time_point> of_ended;
  for (const auto& [other, one] : kept_) {
    if (one.opened.final_state) of_ended.push_back(one.looked_up_at);
  }
  std::ranges::sort(of_ended, std::greater());
  of_ended.resize(std::min(of_ended.size(), kMaxKeptLonger));
  std::erase_if(kept_, [&](const auto& entry) {
    const Clock::time_point at = entry.second.looked_up_at;
    return at + kKeptFor <= kept.looked_up_at && std::ranges::count(of_ended, at) == 0;
  });
  if (const auto known = kept_.find(name); known != kept_.end()) {
    // A slow opening that began while the run was live must not follow one that saw its end.
    if (kept.opened.final_state || known->second.looked_up_at + kKeptFor <= kept.looked_up_at)
      known->second = std::move(kept);
  } else if (kept_.size() < kMaxKept) {
    kept_.emplace(name, std::move(kept));
  }
}

}  // namespace lastin::serve
