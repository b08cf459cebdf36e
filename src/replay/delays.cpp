#include "replay/delays.h"

#include <algorithm>
#include <tuple>

namespace lastin {
namespace {

std::pair<std::uint32_t, std::uint32_t> owner(const Delays::Entry& entry) {
  return {entry.op, entry.node};
}

void sort(std::vector<Delays::Entry>& entries) {
  std::ranges::sort(entries, {},
                    [](const Delays::Entry& e) { return std::tie(e.op, e.node, e.step, e.ns); });
}

std::span<const Delays::Entry> owned(const std::vector<Delays::Entry>& all, std::uint32_t op,
                                     std::uint32_t node) {
  return {std::ranges::lower_bound(all, std::pair(op, node), {}, owner),
          std::ranges::upper_bound(all, std::pair(op, node), {}, owner)};
}

const Delays::Entry* last_up_to(std::span<const Delays::Entry> entries, std::uint64_t step) {
  const auto after = std::ranges::upper_bound(entries, step, {}, &Delays::Entry::step);
  return after == entries.begin() ? nullptr : &*std::prev(after);
}

}  // namespace

Delays::Delays(std::vector<Delays::Entry> changes, std::vector<Delays::Entry> ends)
    : extras_(std::move(changes)), ends_(std::move(ends)) {
  sort(extras_);
  sort(ends_);
  for (std::size_t i = 1; i < extras_.size(); ++i) {
    if (owner(extras_[i]) == owner(extras_[i - 1])) extras_[i].ns += extras_[i - 1].ns;
  }
}

Delays::Of Delays::of(std::uint32_t op, std::uint32_t node) const {
  return {owned(extras_, op, node), owned(ends_, op, node)};
}

Nanos Delays::Of::extra_ns(std::uint64_t step) const {
  const Delays::Entry* entry = last_up_to(extras, step);
  return entry != nullptr ? entry->ns : 0;
}

std::optional<Nanos> Delays::Of::end_ns(std::uint64_t step) const {
  const Delays::Entry* entry = last_up_to(ends, step);
  if (entry == nullptr || entry->step != step) return std::nullopt;
  return entry->ns;
}

}  // namespace lastin
