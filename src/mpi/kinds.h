// Finds the kind of op that a stretch of work, or the time inside a call, is compared with.
#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "chain/tracer.h"
#include "mpi/site_names.h"

namespace lastin::mpi {

class Kinds {
 public:
  Kinds(const SiteTable& table, Tracer& tracer) : names_(table), tracer_(tracer) {}

  // `begin` and `region` may be no site.
  Kind& work(SiteId begin, SiteId end, SiteId region) {
    Latest& latest = of(end);
    if (latest.work == nullptr || latest.begin != begin || latest.region != region) {
      latest = {begin, region, &find_work(begin, end, region), latest.calls, latest.site};
    }
    return *latest.work;
  }
  // A call that waited for another host takes longer, and is compared only with its like.
  Kind& call(SiteId site, bool far = false) {
    Kind*& kind = of(site).calls[far ? 1 : 0];
    if (kind == nullptr) kind = &make_call(site, far);
    return *kind;
  }
  const Site& site(SiteId site) { return *of(site).site; }

 private:
  struct Latest {
    SiteId begin{};
    SiteId region{};
    Kind* work = nullptr;
    std::array<Kind*, 2> calls{};
    const Site* site = nullptr;
  };
  Latest& of(SiteId site) {
    if (raw(site) > by_site_.size()) learn(site);
    return by_site_[raw(site) - 1];
  }
  void learn(SiteId site);
  Kind& find_work(SiteId begin, SiteId end, SiteId region);
  Kind& make_call(SiteId site, bool far);

  SiteNames names_;
  Tracer& tracer_;
  std::vector<Latest> by_site_;
  std::unordered_map<std::uint64_t, Kind*> work_;
};

}  // namespace lastin::mpi
