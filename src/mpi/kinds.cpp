#include "mpi/kinds.h"

namespace lastin::mpi {

void Kinds::learn(SiteId site) {
  while (by_site_.size() < raw(site)) {
    by_site_.push_back({.site = names_.at(static_cast<SiteId>(by_site_.size() + 1)).site});
  }
}

Kind& Kinds::find_work(SiteId begin, SiteId end, SiteId region) {
  const std::uint64_t key =
      std::uint64_t{raw(begin)} << 40 | std::uint64_t{raw(region)} << 20 | raw(end);
  if (const auto found = work_.find(key); found != work_.end()) return *found->second;
  // Past the bound, stretches are told apart by their end alone.
  if (work_.size() >= 2 * SiteTable::kMaxSites && key != raw(end)) return find_work({}, end, {});
  std::uint64_t id = 0;
  for (const SiteId site : {begin, region, end}) {
    id = mixed(id, site == SiteId{} ? 1 : names_.at(site).identity);
  }
  return *(work_[key] = &tracer_.kind(KindId{id}, names_.work(end, region)));
}

Kind& Kinds::make_call(SiteId site, bool far) {
  return tracer_.kind(KindId{mixed(names_.at(site).identity, far ? 1 : 0)}, names_.call(site));
}

}  // namespace lastin::mpi
