#include "probe/capi/event.h"

#include <stdexcept>

namespace lastin {
namespace {

// The time comes first, then the encoding's size and check, then the encoding. That takes 440 bytes
// at most, with every number at its longest.
constexpr std::size_t kHeaderWords = 2;
constexpr std::size_t kRoomBytes = sizeof(lastin_event) - kHeaderWords * sizeof(std::uint64_t);
constexpr std::uint64_t kSizeMask = 0xffff;

// Tells an event from memory that was never filled in.
std::uint64_t seal(Nanos at_ns, std::size_t size) {
  return (static_cast<std::uint64_t>(at_ns) * 0x9e3779b97f4a7c15 & ~kSizeMask) | size;
}

}  // namespace

void EventCodec::pack(const Origin& origin, lastin_event* event) {
  if (event == nullptr) return;
  const Release& release = origin.release;
  out_.clear();
  out_.id(release.by);
  out_.id(release.from.node);
  out_.id(release.from.op);
  out_.id(release.barrier);
  out_.id(release.generation);
  out_.zigzag(origin.elapsed_ns);
  origin.summary.encode(out_);
  out_.u8(origin.far ? 1 : 0);
  if (release.stalls) {
    release.stalls->up.encode(out_);
    release.stalls->rest.encode(out_);
  }
  if (out_.size() > kRoomBytes) throw std::runtime_error("an event is too large");
  event->opaque[0] = static_cast<std::uint64_t>(origin.at.ns);
  event->opaque[1] = seal(origin.at.ns, out_.size());
  std::memcpy(event->opaque + kHeaderWords, out_.view().data(), out_.size());
}

Origin EventCodec::unpack(const lastin_event* event, const Origin& start) try {
  if (event == nullptr || (event->opaque[0] == 0 && event->opaque[1] == 0)) return start;
  const std::size_t size = event->opaque[1] & kSizeMask;
  if (size > kRoomBytes || event->opaque[1] != seal(time_of(*event), size)) throw Malformed("");
  ByteReader in({reinterpret_cast<const char*>(event->opaque + kHeaderWords), size});
  Origin origin{{in.id(DelayedBy::start),
                 {in.node(), in.id<OpId>()},
                 in.id<BarrierId>(),
                 in.id<Generation>()},
                {time_of(*event)},
                in.span_ns(),
                PathSummary::decode(in, likely_summary_)};
  origin.far = in.u8() != 0;
  if (!in.done()) {
    origin.release.stalls =
        std::make_shared<WaitStalls>(WaitStalls{Stalls::decode(in), Stalls::decode(in)});
  }
  return origin;
} catch (const Malformed&) {
  throw std::invalid_argument("an event is neither all zeros nor one that lastin filled in");
}

}  // namespace lastin
