#include "inband/names.h"

namespace lastin {

const Label* Names::find(std::uint64_t id, NodeId knower, BarrierId barrier) {
  for (const auto* table : {&labels_, &learned_}) {
    if (const auto found = table->find(id); found != table->end()) return &found->second;
  }
  if (asked_.insert(id).second) {
    ByteWriter& out = post_.compose(MessageType::name_query);
    out.fixed(id);
    out.id(post_.self());
    out.fixed(barrier);
    post_.route_for(barrier, knower, out.view());
  }
  return nullptr;
}

void Names::on_query(ByteReader& in) {
  const auto found = labels_.find(in.fixed<std::uint64_t>());
  if (found == labels_.end()) throw Malformed("a name was asked of a node that does not know it");
  ByteWriter& out = post_.compose(MessageType::name);
  out.fixed(found->first);
  out.text(found->second.name());
  out.text(found->second.source());
  const NodeId asker = in.node();
  post_.route_for(in.fixed<BarrierId>(), asker, out.view());
}

void Names::on_name(ByteReader& in) {
  const auto id = in.fixed<std::uint64_t>();
  const std::string_view name = in.text();
  if (learned_.size() == kMaxLearned) learned_.clear();
  learned_.try_emplace(id, name, in.text());
  asked_.erase(id);
}

}  // namespace lastin
