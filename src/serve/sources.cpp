#include "serve/sources.h"

#include "query/steps/components.h"

namespace lastin::serve {
namespace {

constexpr std::chrono::seconds kKeptFor{1};
constexpr std::size_t kMaxKept = 64;

}  // namespace

query::Source Sources::open(const std::string& run, const std::string& barrier,
                            const std::optional<std::string>& component) {
  if (component && barrier != query::kStep)
    throw BadInput("a component chooses steps; give `step` in place of the barrier");
  const std::tuple name(run, barrier, component);
  std::unique_lock lock(mutex_);
  if (const auto now = std::chrono::steady_clock::now(); now >= kept_until_) {
    kept_.clear();
    kept_until_ = now + kKeptFor;
  }
  if (const auto found = kept_.find(name); found != kept_.end()) return found->second;

  lock.unlock();
  query::Source source = component ? query::open_component(reader_, run, *component)
                                   : query::open_barrier(reader_, run, barrier);
  lock.lock();
  if (kept_.size() < kMaxKept) kept_.emplace(name, source);
  return source;
}

}  // namespace lastin::serve
