// Finds the kind of op that a stretch of work, or the time inside a call, is compared with.
#pragma once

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
      latest = {begin, region, &find_work(begin, end, region), latest.call, latest.site};
    }
    return *latest.work;
  }
  Kind& call(SiteId site) {
    Latest& latest = of(site);
    if (latest.call == nullptr) latest.call = &make_call(site);
    return *latest.call;
  }
  const Site& site(SiteId site) { return *of(site).site; }

 private:
  struct Latest {
    SiteId begin{};
    SiteId region{};
    Kind* work = nullptr;
    Kind* call = nullptr;
    const Site* site = nullptr;
  };
  Latest& of(SiteId site) {
    if (raw(site) > by_site_.size()) learn(site);
    return by_site_[raw(site) - 1];
  }
  void learn(SiteId site);
  Kind& find_work(SiteId begin, SiteId end, SiteId region);
  Kind& make_call(SiteId site);

  SiteNames names_;
  Tracer& tracer_;
  std::vector<Latest> by_site_;
  std::unordered_map<std::uint64_t, Kind*> work_;
};

}  // namespace lastin::mpi
