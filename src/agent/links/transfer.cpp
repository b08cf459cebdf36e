#include "agent/links/transfer.h"

namespace lastin::agent {
namespace {

// So that products with small factors cannot overflow.
constexpr Nanos kLongestTransferNs = Nanos{1} << 50;

void encode_time(Nanos time_ns, ByteWriter& out) {
  out.varint(std::clamp<Nanos>(time_ns, 0, kLongestTransferNs));
}
Nanos decode_time(ByteReader& in) { return static_cast<Nanos>(in.at_most(kLongestTransferNs)); }

void encode_flight(std::optional<Nanos> time_ns, ByteWriter& out) {
  out.u8(time_ns ? 1 : 0);
  if (time_ns) encode_time(*time_ns, out);
}
std::optional<Nanos> decode_flight(ByteReader& in) {
  if (in.u8() == 0) return std::nullopt;
  return decode_time(in);
}

void encode_load(const Load& load, ByteWriter& out) {
  for (const std::uint64_t part : {load.bytes, load.posts, load.earlier_bytes}) out.varint(part);
  out.u8(load.spread);
}
Load decode_load(ByteReader& in) { return {in.varint(), in.varint(), in.varint(), in.u8()}; }

void encode_transfer(const Transfer& run, ByteWriter& out) {
  encode(run.to, out);
  encode_load(run.load, out);
  encode_time(run.transfer_ns, out);
  encode_time(run.sure_ns, out);
  encode_flight(run.flight_ns, out);
  encode_load(run.flight_load, out);
  out.varint(run.peers.size());
  for (const Transfer::Peer& peer : run.peers) {
    out.id(peer.rank);
    out.u8(peer.inbound ? 1 : 0);
    encode_flight(peer.flight_ns, out);
  }
}

Transfer decode_transfer(ByteReader& in, const Placement& placement) {
  Transfer run{decode_run_time(in), decode_load(in),   decode_time(in),
               decode_time(in),     decode_flight(in), decode_load(in)};
  for (std::size_t left = in.count(); left > 0; --left)
    run.peers.push_back({placement.read_rank(in), in.u8() != 0, decode_flight(in)});
  return run;
}

}  // namespace

void encode(const std::vector<AwaitedMessage>& messages, ByteWriter& out) {
  for (const AwaitedMessage& message : messages) {
    out.id(message.waiter);
    out.id(message.peer);
    out.u8(message.inbound ? 1 : 0);
    out.varint(message.tag);
    encode(message.from, out);
    encode_time(message.to - message.from, out);
    encode_time(message.error_ns, out);
  }
}

std::vector<AwaitedMessage> decode_awaited_messages(ByteReader& in, const Placement& placement) {
  std::vector<AwaitedMessage> messages;
  while (!in.done()) {
    AwaitedMessage message{placement.read_rank(in), placement.read_rank(in), in.u8() != 0,
                           static_cast<std::uint32_t>(in.at_most(~0U)), decode_run_time(in)};
    message.to = message.from + decode_time(in);
    message.error_ns = decode_time(in);
    messages.push_back(message);
  }
  return messages;
}

void encode(const FarEnds& ends, ByteWriter& out) {
  for (const std::optional<FarEnd>& end : ends) {
    out.u8(end ? 1 : 0);
    if (!end) continue;
    encode(end->posted, out);
    encode_time(end->error_ns, out);
    encode_load(end->load, out);
    encode_time(end->away_ns, out);
    encode(end->done, out);
    out.varint(end->sent_bytes);
  }
}

FarEnds decode_far_ends(ByteReader& in) {
  FarEnds ends;
  while (!in.done()) {
    std::optional<FarEnd>& end = ends.emplace_back();
    if (in.u8() == 0) continue;
    end = {decode_run_time(in), decode_time(in),     decode_load(in),
           decode_time(in),     decode_run_time(in), in.varint()};
  }
  return ends;
}

void encode(const SeriesQuestion& question, ByteWriter& out) {
  out.fixed(question.site);
  encode(question.from, out);
  encode(question.to, out);
}

SeriesQuestion decode_series_question(ByteReader& in) {
  return {in.fixed<std::uint64_t>(), decode_run_time(in), decode_run_time(in)};
}

void encode(const SeriesAnswer& answer, ByteWriter& out) {
  out.varint(answer.largest_bytes);
  for (const TransferSeries& series : answer.series) {
    out.id(series.rank);
    out.u8(series.earlier ? 1 : 0);
    out.varint(series.runs.size());
    for (const Transfer& run : series.runs) encode_transfer(run, out);
  }
}

SeriesAnswer decode_series_answer(ByteReader& in, const Placement& placement) {
  SeriesAnswer answer{.largest_bytes = in.varint()};
  while (!in.done()) {
    TransferSeries series{placement.read_rank(in), in.u8() != 0};
    for (std::size_t left = in.count(); left > 0; --left)
      series.runs.push_back(decode_transfer(in, placement));
    answer.series.push_back(std::move(series));
  }
  return answer;
}

}  // namespace lastin::agent
