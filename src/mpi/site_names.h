// Names the stretches of work between MPI calls.
//
// A stretch is named after the region around it, or else after the stack of the call that ends it:
// "step:80 > advect:41 > global_sum:12 (before MPI_Allreduce)". Its kind, which decides what it is
// compared with, also takes in the call that began it: the first pass through a loop of halo
// exchanges follows the heavy work, and the later ones follow almost none.
#pragma once

#include <deque>
#include <string>

#include "mpi/call_sites.h"
#include "mpi/symbols.h"
#include "record/label.h"

namespace lastin::mpi {

struct SiteName {
  const Site* site = nullptr;
  std::uint64_t identity = 0;  // The same on every rank that runs this code.
  std::string path;            // "step:80 > advect:41"
  std::string source;          // Of the innermost frame that has one.
};

class SiteNames {
 public:
  explicit SiteNames(const SiteTable& table) : table_(table) {}

  // Valid as long as this object. The first call for a site reads the program's symbols.
  const SiteName& at(SiteId id) {
    if (raw(id) > names_.size()) name_up_to(id);
    return names_[raw(id) - 1];
  }

  // The work that ends at `end`. `region` is the site that began the innermost region, if any.
  Label work(SiteId end, SiteId region);
  // The time inside the call itself.
  Label call(SiteId site);

 private:
  void name_up_to(SiteId id);

  const SiteTable& table_;
  Symbols symbols_;
  std::deque<SiteName> names_;
};

}  // namespace lastin::mpi
