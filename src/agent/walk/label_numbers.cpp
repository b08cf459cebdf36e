#include "agent/walk/label_numbers.h"

#include "record/record.h"

namespace lastin::agent {

void SentLabels::write(const Label& label, ByteWriter& out) {
  if (numbers_.size() == kMostNumberedLabels) numbers_.clear();
  const auto [known, added] =
      numbers_.try_emplace(label.hash(), static_cast<std::uint32_t>(numbers_.size()));
  out.varint(known->second);
  if (!added) return;
  out.text(label.name());
  out.text(label.source());
}

Label HeardLabels::read(ByteReader& in) {
  if (labels_.size() == kMostNumberedLabels) labels_.clear();
  const std::size_t number = in.at_most(labels_.size());
  if (number < labels_.size()) return labels_[number];
  const std::string_view name = in.bytes(in.at_most(kMaxNameBytes));
  const Label label(name, in.bytes(in.at_most(kMaxNameBytes)));
  if (pool_->size() >= 4 * kMostNumberedLabels) pool_->clear();
  return labels_.emplace_back(pool_->try_emplace(label.hash(), label).first->second);
}

}  // namespace lastin::agent
