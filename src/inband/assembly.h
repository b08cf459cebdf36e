// Puts one chain together from its walk's fragments, which may come in any order.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "blame/cause.h"
#include "inband/names.h"
#include "inband/walk.h"

namespace lastin {

// The links of a barrier's latest records. Walks that run side by side can take the same links,
// and the earlier generation keeps them.
class HeldLinks {
 public:
  // It keeps at least the latest `room` links.
  void add(const Record& record, std::size_t room);
  std::optional<Generation> holder(const Link& link);

 private:
  struct Hash {
    std::size_t operator()(const OpRef& ref) const { return raw(ref.op) << 20 ^ raw(ref.node); }
  };

  std::vector<std::pair<OpRef, Generation>> links_;
  // Built only when asked, since chains that end at the previous trigger never ask.
  std::unordered_map<OpRef, Generation, Hash> index_;
  std::size_t indexed_ = 0;
};

// A solver has thousands of these under way, so each is small, and builds its links in place.
class Assembly {
 public:
  void add(const Fragment& fragment, Names& names);
  [[nodiscard]] bool whole() const { return ending_ != WalkEnd::not_yet && missing_ == 0; }
  // The rest need a whole assembly. It is empty if even the arrival had left its ring.
  [[nodiscard]] bool empty() const { return links_.empty(); }

  // Settles where the chain ends, once. `since` is where the previous generation's path ended.
  // The chain names no record up to `lost`, since that one was dropped.
  void end(Generation generation, HeldLinks& held, PathPosition since,
           std::optional<Generation> lost);
  // False while a name is being asked for.
  bool name(Names& names, BarrierId barrier = {});
  Chain take();
  ChainTail take_tail();

 private:
  struct Unnamed {
    std::size_t link = 0;
    KindId kind{};
    BarrierId barrier{};
    bool older = false;  // `link` counts in Chain::older.
  };
  // What a chain needs only if it ends early, may have a cause, or has a name that the root has yet
  // to learn.
  struct Extras {
    std::vector<Unnamed> unnamed;
    Generation held_by{};
    PathSummary summary;
    std::optional<Generation> continues_in;
    std::optional<Fold> fold;
    std::vector<Link> older;
    ChainTail tail;
  };

  Extras& extras();
  bool try_naming(const Unnamed& unnamed, Names& names, BarrierId barrier);
  void fold(PathPosition since);
  void hand_on(std::size_t first);
  void keep_older_outliers(Nanos until_ns);
  void keep(const Outlier& outlier, bool older);

  std::vector<Link> links_;
  OpId before_{};
  std::uint32_t missing_ = 0;
  WalkEnd ending_ = WalkEnd::not_yet;
  std::unique_ptr<Extras> extras_;
};

}  // namespace lastin
