// The names behind op and barrier ids. Walks carry only ids, and a root asks for each name once.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "arrival/post.h"
#include "base/label.h"

namespace lastin {

constexpr KindId kind_id(std::string_view name) { return KindId{hash_name(name)}; }

class Names {
 public:
  // Of other nodes' names. Past it they are forgotten, and asked for again when needed.
  static constexpr std::size_t kMaxLearned = 65'536;

  explicit Names(Post& post) : post_(post) {}

  void define(std::uint64_t id, const Label& label) { labels_.try_emplace(id, label); }
  // The id must have been defined here.
  [[nodiscard]] const Label& defined(std::uint64_t id) const { return labels_.at(id); }
  // Null while `knower`, a node that has defined the id, is being asked for that barrier's sake.
  // The result is valid until the next on_name().
  const Label* find(std::uint64_t id, NodeId knower, BarrierId barrier = {});

  void on_query(ByteReader& in);
  void on_name(ByteReader& in);

 private:
  Post& post_;
  std::unordered_map<std::uint64_t, Label> labels_;
  std::unordered_map<std::uint64_t, Label> learned_;
  std::unordered_set<std::uint64_t> asked_;
};

}  // namespace lastin
