#include "probe/capi/foreign_node.h"

#include <fmt/format.h>

#include <stdexcept>

namespace lastin {
namespace {

constexpr Nanos kPromptSendNs = kMilli;

std::size_t checked_worker(std::uint32_t worker) {
  if (worker < LASTIN_MAX_WORKERS) return worker;
  throw std::invalid_argument(
      fmt::format("a worker's number is below {}, or LASTIN_NO_WORKER", LASTIN_MAX_WORKERS));
}

}  // namespace

ForeignNode::ForeignNode(NodeConfig config, Host& host)
    : Core(std::move(config), host, kPauseBeatNs),
      root_clock_(this->config().layout->world(), mesh()),
      piggyback_(mesh(), this->config().layout->nodes(), pauses(), this->config().clock,
                 root_clock_) {}

void ForeignNode::on_started() {
  guard([&] { root_clock_.on_started(); });
}

void ForeignNode::on_tick(LocalTime now) {
  barriers_.on_tick();
  guard([&] { root_clock_.on_tick(now); });
}

LocalTime ForeignNode::checked_time(Nanos time_ns, std::string_view name) {
  const LocalTime time{time_ns};
  if (time > known_past_) known_past_ = host().now();
  // Another node may start, and send, well before the news of the start gets here.
  if (time < *started() - config().node_timeout_ns || time > known_past_) {
    throw std::invalid_argument(
        fmt::format("{} lies outside the run: take it from lastin_now_ns()", name));
  }
  return time;
}

void ForeignNode::begin_op(const Kind& kind, std::uint32_t worker) {
  if (worker == LASTIN_NO_WORKER) return;
  profiler()->tracer().begin_on(checked_worker(worker), kind, host().now());
}

Origin ForeignNode::report_op(Kind& kind, const Origin& after, std::uint32_t worker,
                              LocalTime began, LocalTime ended) {
  if (ended < began) throw std::invalid_argument("an op ends before it begins");
  Tracer& tracer = profiler()->tracer();
  if (worker == LASTIN_NO_WORKER) return tracer.record(kind, after, began, ended);
  if (began < tracer.end_on(checked_worker(worker)).at) {
    throw std::invalid_argument(
        fmt::format("an op begins before worker {}'s previous one has ended", worker));
  }
  tracer.record_on(worker, kind, after, began, ended);
  return tracer.end_on(worker);
}

void ForeignNode::send(const Origin& after) {
  Tracer& tracer = profiler()->tracer();
  Origin end = tracer.as_op(after, piggyback_);
  // A transit counts from the sender's op. So a late send is an op, whose wait is this node's.
  if (sending_ == nullptr) sending_ = &tracer.unjudged("(send)");
  const LocalTime now = piggyback_.now();
  if (now - end.at > kPromptSendNs) {
    end = tracer.record(*sending_, end, now, now);
  } else {
    Stalls unused;
    sending_->waits.held(now - end.at, unused);
  }
  ByteWriter& out = piggyback_.compose(MessageType::mail);
  PathSummaryStream alone;
  encode_sender(end, alone, out);
  piggyback_.send(config().self, out.view());
}

Origin ForeignNode::receive(std::string_view record, std::optional<LocalTime> received) {
  auto [envelope, body] = piggyback_.open(record, MessageType::mail, received);
  PathSummaryStream alone;
  Origin origin = decode_sender(envelope, alone, body, likely_summary_);
  profiler()->tracer().note_mail(origin);
  return origin;
}

void ForeignNode::receive(MessageType type, const Envelope& envelope, ByteReader& in) {
  if (type == MessageType::root_clock) return root_clock_.on_message(envelope, in);
  if (type != MessageType::join && type != MessageType::tie_overflow &&
      type != MessageType::waiting) {
    throw Malformed("it runs on lastin's own runtime, and this node on the C API");
  }
  barriers_.on_message(type, envelope, in);
}

}  // namespace lastin
