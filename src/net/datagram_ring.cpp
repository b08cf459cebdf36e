#include "net/datagram_ring.h"

#include <algorithm>
#include <cstring>
#include <functional>

namespace lastin {
namespace {

constexpr std::size_t kRingBytes = DatagramRing::kBytes;

struct EntryHeader {
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;
  std::uint64_t stamp_ns = 0;
  std::uint64_t stamp_check = 0;  // With the stamp it gives the checksum, by exclusive or.

  [[nodiscard]] std::optional<LocalTime> stamp() const {
    if ((stamp_ns ^ stamp_check) != checksum) return std::nullopt;
    return LocalTime{static_cast<Nanos>(stamp_ns)};
  }
};

// Entries start on cache lines, so a header is never split by the ring's end.
constexpr std::size_t entry_bytes(std::size_t length) {
  return (sizeof(EntryHeader) + length + 63) / 64 * 64;
}

// The position counts too, or an entry of the previous lap would pass. It is never zero.
std::uint64_t entry_checksum(std::string_view datagram, std::uint64_t start) {
  return (std::hash<std::string_view>()(datagram) + start) | 1;
}

// Where an entry's datagram lies: `first` bytes from `offset`, and the rest at the ring's start.
struct Extent {
  Extent(std::uint64_t start, std::size_t length)
      : offset((start + sizeof(EntryHeader)) % kRingBytes),
        first(std::min(length, kRingBytes - offset)) {}
  std::size_t offset;
  std::size_t first;
};

}  // namespace

bool DatagramWriter::write(std::string_view datagram) {
  const std::size_t size = entry_bytes(datagram.size());
  const auto fits = [&] { return read_ <= written_ && written_ - read_ + size <= kRingBytes; };
  if (!fits()) read_ = ring_.read.load(std::memory_order_acquire);
  if (!fits()) {
    // If the counters have been damaged, this lets the reader put them right.
    ring_.written.store(written_, std::memory_order_release);
    return false;
  }

  last_start_ = written_;
  last_checksum_ = entry_checksum(datagram, written_);
  const EntryHeader header{datagram.size(), last_checksum_};
  const Extent extent(written_, datagram.size());
  std::memcpy(&ring_.bytes[written_ % kRingBytes], &header, sizeof header);
  std::memcpy(&ring_.bytes[extent.offset], datagram.data(), extent.first);
  std::memcpy(ring_.bytes.data(), datagram.data() + extent.first, datagram.size() - extent.first);
  ring_.written.store(written_ += size, std::memory_order_release);
  return true;
}

void DatagramWriter::stamp(LocalTime told) {
  const auto stamp_ns = static_cast<std::uint64_t>(told.ns);
  const std::array words{stamp_ns, stamp_ns ^ last_checksum_};
  std::memcpy(&ring_.bytes[last_start_ % kRingBytes + offsetof(EntryHeader, stamp_ns)],
              words.data(), sizeof words);
}

void DatagramReader::prefetch() const {
  __builtin_prefetch(&ring_.written);
  __builtin_prefetch(&ring_.bytes[read_ % kRingBytes]);
  __builtin_prefetch(&ring_.bytes[(read_ + 64) % kRingBytes]);
}

bool DatagramReader::next_is_before(LocalTime time) const {
  if (read_ == written_) return false;
  EntryHeader header;
  std::memcpy(&header, &ring_.bytes[read_ % kRingBytes], sizeof header);
  return header.stamp().value_or(time) < time;
}

std::optional<DatagramReader::Read> DatagramReader::next(Buffer& buffer) {
  if (read_ == written_) {
    ring_.read.store(read_, std::memory_order_release);
    return std::nullopt;
  }
  EntryHeader header;
  std::memcpy(&header, &ring_.bytes[read_ % kRingBytes], sizeof header);
  // The checks below must be of the copy, which nobody else can change.
  std::atomic_signal_fence(std::memory_order_seq_cst);

  std::optional<Read> found;
  if (const std::uint64_t waiting = written_ - read_; waiting <= kRingBytes &&
                                                      header.length < kRingBytes &&
                                                      entry_bytes(header.length) <= waiting) {
    const Extent extent(read_, header.length);
    std::memcpy(buffer.data(), &ring_.bytes[extent.offset], extent.first);
    std::memcpy(buffer.data() + extent.first, ring_.bytes.data(), header.length - extent.first);
    const std::string_view bytes(buffer.data(), header.length);
    if (entry_checksum(bytes, read_) == header.checksum) found = Read{bytes, header.stamp()};
  }
  // After damage there is no telling where the next entry starts, short of the writer's position.
  if (!found) written_ -= written_ % 64;
  read_ = found ? read_ + entry_bytes(header.length) : written_;
  ring_.read.store(read_, std::memory_order_release);
  return found;
}

}  // namespace lastin
