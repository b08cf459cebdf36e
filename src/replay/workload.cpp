#include "replay/workload.h"

#include <cmath>

namespace lastin {
namespace {

// No op has this index, so the clocks' random numbers are their own.
constexpr std::uint32_t kClockStream = ~0U;

// The `index`-th number of a SplitMix64 stream, which needs no state.
std::uint64_t draw(std::uint64_t stream, std::uint64_t index) {
  std::uint64_t z = stream + (index + 1) * 0x9e3779b97f4a7c15;
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
}

std::uint64_t stream_of(std::uint64_t seed, std::uint32_t op, std::uint32_t node) {
  return draw(draw(draw(seed, 0), op), node);
}

// At least 0 and below 1.
double fraction(std::uint64_t random) { return static_cast<double>(random >> 11) * 0x1p-53; }

}  // namespace

Nanos OpTimes::duration_ns(std::uint64_t step) const {
  const double jitter = fraction(draw(stream_, step)) * static_cast<double>(jitter_ns_ + 1);
  return base_ns_ + static_cast<Nanos>(jitter) + delays_.extra_ns(step);
}

std::uint32_t Workload::source(const WorkloadWait& wait, std::uint32_t node) const {
  if (wait.kind == WorkloadWait::Kind::same_node) return node;
  if (wait.kind == WorkloadWait::Kind::node) return wait.place;
  const NodeRange group = ops[wait.target].on;
  const std::uint32_t size = size_of(group);
  return group.first + (node + size - group.first % size + wait.place) % size;
}

OpTimes Workload::times(std::uint32_t op, std::uint32_t node) const {
  return {ops[op], stream_of(seed, op, node), delays.of(op, node)};
}

ClockSkew Workload::skew(std::uint32_t node) const {
  const std::uint64_t stream = stream_of(seed, kClockStream, node);
  const auto share = [stream](std::uint64_t index) {
    return 2 * fraction(draw(stream, index)) - 1;
  };
  return {std::llround(share(0) * static_cast<double>(largest_skew.offset_ns)),
          share(1) * largest_skew.rate_ppm};
}

}  // namespace lastin
