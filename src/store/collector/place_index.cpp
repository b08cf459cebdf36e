#include "store/collector/place_index.h"

#include <utility>

#include "base/bytes.h"

namespace lastin {

// Each key is given by what it adds to a prefix of the one before.
struct PlaceWriter {
  ByteWriter out;
  std::string previous;

  void add(std::string_view key, PlaceIndex::Place place) {
    const auto shared =
        static_cast<std::size_t>(std::ranges::mismatch(key, previous).in1 - key.begin());
    out.varint(shared);
    out.text(key.substr(shared));
    out.varint(place.at);
    out.varint(place.size);
    previous = key;
  }
};

namespace {

constexpr std::size_t kMostRowsInChunk = 32;

// For as long as `take` returns true.
void read_places(std::string_view bytes, auto take) {
  std::string key;
  for (ByteReader in(bytes); !in.done();) {
    key.resize(in.at_most(key.size()));
    key += in.text();
    if (!take(key, PlaceIndex::Place{in.varint(), in.varint()})) return;
  }
}

}  // namespace

// Takes rows in the order of their keys.
class PlaceIndex::Packer {
 public:
  explicit Packer(std::size_t most_rows) : most_rows_(most_rows) {}

  void add(std::string_view key, Place place) {
    if (rows_ == 0) first_ = key;
    writer_.add(key, place);
    if (++rows_ == most_rows_) end_chunk();
  }
  Chunks finish() {
    if (rows_ > 0) end_chunk();
    return std::move(chunks_);
  }

 private:
  void end_chunk() {
    chunks_.emplace_hint(chunks_.end(), first_, Chunk{writer_.out.str(), std::exchange(rows_, 0)});
    writer_ = {};
  }

  std::size_t most_rows_;
  std::size_t rows_ = 0;
  std::string first_;
  PlaceWriter writer_;
  Chunks chunks_;
};

PlaceIndex PlaceIndex::decode(std::string_view bytes, std::uint64_t limit) {
  Packer packer(kMostRowsInChunk);
  std::optional<std::string> previous;
  read_places(bytes, [&](const std::string& key, Place place) {
    if (place.at > limit || place.size > limit - place.at) throw Malformed("a row is out of range");
    if (previous >= key) throw Malformed("an index is out of order");
    packer.add(key, place);
    previous = key;
    return true;
  });
  PlaceIndex index;
  index.chunks_ = packer.finish();
  return index;
}

std::string PlaceIndex::encode() const {
  PlaceWriter writer;
  for (const auto& [first, chunk] : chunks_) {
    read_places(chunk.bytes, [&](const std::string& key, Place place) {
      writer.add(key, place);
      return true;
    });
  }
  return writer.out.str();
}

PlaceIndex::Chunks::const_iterator PlaceIndex::chunk_of(std::string_view key) const {
  const auto after = chunks_.upper_bound(key);
  return after == chunks_.begin() ? after : std::prev(after);
}

std::optional<PlaceIndex::Place> PlaceIndex::find(std::string_view key) const {
  std::optional<Place> found;
  if (chunks_.empty()) return found;
  read_places(chunk_of(key)->second.bytes, [&](const std::string& other, Place place) {
    if (other == key) found = place;
    return other < key;
  });
  return found;
}

std::optional<std::pair<std::string, PlaceIndex::Place>> PlaceIndex::last_before(
    std::string_view end) const {
  const auto after = chunks_.lower_bound(end);
  if (after == chunks_.begin()) return std::nullopt;
  std::pair<std::string, Place> last;
  read_places(std::prev(after)->second.bytes, [&](const std::string& key, Place place) {
    if (key >= end) return false;
    last.first = key;
    last.second = place;
    return true;
  });
  return last;
}

std::map<std::string, PlaceIndex::Place> PlaceIndex::range(std::string_view from,
                                                           std::string_view end) const {
  std::map<std::string, Place> found;
  for (auto chunk = chunk_of(from); chunk != chunks_.end() && chunk->first < end; ++chunk) {
    read_places(chunk->second.bytes, [&](const std::string& key, Place place) {
      if (key >= end) return false;
      if (key >= from) found.emplace_hint(found.end(), key, place);
      return true;
    });
  }
  return found;
}

void PlaceIndex::set(std::string_view key, std::optional<Place> place) {
  const auto old = chunk_of(key);
  const Chunk none;
  const Chunk& chunk = old != chunks_.end() ? old->second : none;
  Packer packer(chunk.rows < kMostRowsInChunk ? kMostRowsInChunk : kMostRowsInChunk / 2 + 1);
  const auto add_own = [&] {
    if (place) packer.add(key, *place);
    place.reset();
  };
  read_places(chunk.bytes, [&](const std::string& other, Place its) {
    if (other >= key) add_own();
    if (other != key) packer.add(other, its);
    return true;
  });
  add_own();
  Chunks packed = packer.finish();
  if (old != chunks_.end()) chunks_.erase(old);
  chunks_.merge(packed);
}

}  // namespace lastin
