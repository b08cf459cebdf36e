#include "meddler.h"

namespace lastin {

bool Meddler::strikes() {
  const bool now = std::bernoulli_distribution(odds_)(random_);
  damaged_ += now ? 1 : 0;
  return now;
}

// Small ones are nodes, counts and generations. The others lie at the decoders' limits.
std::uint64_t Meddler::awkward_number() {
  constexpr std::array<std::uint64_t, 8> kLimits{
      kMaxWalkedLinks, kMaxNodes, 1ULL << 32, 1ULL << 48, 1ULL << 58, 1ULL << 59, 1ULL << 63, 0};
  switch (below(4)) {
    case 0:
      return below(40);
    case 1:
      return random_() >> below(64);
    default:
      return kLimits[below(kLimits.size())] - below(3);
  }
}

void Meddler::damage(std::string& bytes) {
  do {
    const std::size_t at = 1 + below(std::max<std::size_t>(bytes.size() - 1, 1));
    const std::string& other = seen_[below(seen_.size())];
    const std::uint64_t how = below(12);
    if (how == 0) {
      bytes.resize(at);
    } else if (how == 1) {
      bytes.replace(at, below(8), other.substr(below(other.size()), below(64)));
    } else if (how == 2) {
      bytes[0] = static_cast<char>(below(raw(MessageType::silent) + 2));
    } else if (how <= 5 && at < bytes.size()) {
      bytes[at] =
          static_cast<char>(how == 3 ? bytes[at] ^ 1 << below(8) : bytes[at] + below(5) - 2);
    } else {
      // Swaps one varint for another, so that the fields after it still decode.
      std::size_t first = at;
      std::size_t last = at;
      while (first > 1 && bytes[first - 1] < 0) --first;
      while (last < bytes.size() && bytes[last] < 0) ++last;
      ByteWriter number;
      number.varint(awkward_number());
      bytes.replace(first, last + 1 - first, number.view());
    }
  } while (below(3) == 0);
}

std::string Meddler::spoil(std::string_view bytes) {
  // The first byte stands in for a message's type.
  std::string message = seen_.emplace_back('\0' + std::string(bytes));
  damage(message);
  return message.substr(1);
}

void Meddler::scramble(Datagram& datagram) {
  const auto time = [&] { return static_cast<Nanos>(awkward_number() * (below(2) == 0 ? 1 : -1)); };
  std::optional<Reading>& reading =
      *std::array{&datagram.sent, &datagram.echo, &datagram.late}[below(3)];
  Datagram::LaneState& lane = datagram.lanes[below(kLanes)];
  switch (below(6)) {
    case 0:
      datagram.from = NodeId{static_cast<std::uint32_t>(below(8))};
      break;
    case 1:
      lane = {below(2) == 0 ? lane.acked / 2 : awkward_number(), below(2) == 0, lane.chunk};
      break;
    case 2:
      lane.chunk = {awkward_number(), seen_[below(seen_.size())]};
      break;
    case 3:
      reading.reset();
      break;
    default:
      reading = {reading ? reading->number : awkward_number(), time()};
  }
}

std::vector<std::string> Meddler::meddle(std::string_view message) {
  seen_.emplace_back(message);
  std::vector<std::string> messages{std::string(message)};
  if (static_cast<MessageType>(message.front()) != target_) return messages;
  if ((topic_ && message[1] != topic_) || !strikes()) return messages;
  if (only_garble_) {
    // Cut short, of no type, of the application's type, or with a length that breaks the stream.
    return {std::array{std::string(1, message.front()) + '\x80', std::string("\x7f"),
                       std::string(1, raw(MessageType::stop)), std::string()}[below(4)]};
  }
  const std::uint64_t how = below(10);
  if (how == 0) messages.clear();
  if (how == 1 || how == 2) messages.push_back(messages.front());
  // Whatever some other node was sent, or this one earlier.
  if (how == 3) messages.push_back(seen_[below(seen_.size())]);
  if (how == 2 || how > 3) damage(messages.back());
  if (messages.empty() || messages.back().front() == message.front()) return messages;
  if (keep_types_) messages.pop_back();
  changed_a_type_ |= !keep_types_;
  return messages;
}

std::vector<std::string> Meddler::pass(std::string_view bytes) {
  const Datagram original = Datagram::decode(bytes);
  Datagram header = original;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    // Nothing is lost, so whatever has reached the meddler counts as received.
    header.lanes[lane] = {streams_[{original.to, original.from, lane}].in.offset()};
  }

  std::vector<std::string> datagrams;
  const auto emit = [&](Datagram datagram) {
    const bool struck = !target_ && !seen_.empty() && strikes();
    const bool by_field = struck && below(3) > 0;
    if (by_field) scramble(datagram);
    ByteWriter out;
    datagram.encode(out);
    datagrams.push_back(out.str());
    if (struck && !by_field) damage(datagrams.back());
  };
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (!original.lanes[lane].chunk) continue;
    Stream& stream = streams_[{original.from, original.to, lane}];
    stream.in.accept(*original.lanes[lane].chunk, {}, [&](std::string_view whole, LocalTime) {
      for (const std::string& message : meddle(whole)) {
        ByteWriter framed;
        framed.fixed(static_cast<std::uint32_t>(message.size()));
        framed.bytes(message);
        Datagram datagram = header;
        datagram.lanes[lane].chunk = {stream.forwarded, framed.view()};
        stream.forwarded += framed.size();
        emit(datagram);
      }
    });
  }
  if (datagrams.empty()) emit(header);
  return datagrams;
}

}  // namespace lastin
