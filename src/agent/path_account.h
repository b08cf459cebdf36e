// Sums a barrier's critical path into windows. Most generations are not walked in full, so those
// that are stand in for the others that end at the same place in the program.
#pragma once

#include <map>
#include <span>

#include "agent/seldom_work.h"
#include "record/columns.h"
#include "record/path_shares.h"

namespace lastin::agent {

class PathAccount {
 public:
  struct Walked {
    PathShares shares;
    bool whole = false;  // Every stretch was followed.
    bool unusual = false;
    bool dropped = false;
    [[nodiscard]] bool is_sample() const { return whole && !unusual && !dropped; }
  };

  PathAccount(std::uint64_t members, SeldomWork seldom)
      : window_(Generation{}, members), seldom_(seldom) {}

  // Batches come in order. `ops` has one for each place, and `walked` for each walked
  // record. Adds the causes that only a whole path shows (seldom_work.h), and returns the windows
  // that are complete.
  std::vector<TotalsWindow> add(RecordColumns& columns, std::span<const OpKind* const> ops,
                                std::span<Walked> walked, std::string_view barrier);
  std::optional<TotalsWindow> finish(std::string_view barrier);

 private:
  struct PlaceAccount {
    PathShares sample;   // Without the op that arrived, which every row has.
    bool stale = false;  // The sample is of an earlier window.
    // In this window: the rest of plain rows, and the parts of chains that were skimmed.
    double unwalked_ns = 0;
    double skimmed_ns = 0;
    UsualPath usual;
  };

  void charge_seldom_work(RecordColumns& columns, std::span<PlaceAccount* const> places,
                          std::span<Walked> walked);
  void add_walked(const Record& record, const Walked& walked, PlaceAccount& place);
  void stand_in();

  PathWindow window_;
  SeldomWork seldom_;
  std::map<std::uint64_t, PlaceAccount> places_;  // By the op's key.
};

}  // namespace lastin::agent
