#include "probe/capi/foreign_node.h"

#include <fmt/format.h>

#include <stdexcept>

namespace lastin {
namespace {

constexpr Nanos kPromptSendNs = kMilli;

// Further places share their usual lateness.
constexpr std::size_t kMaxSendPlaces = 256;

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

// The tracer numbers workers as they appear, since it takes the highest for the size of the pool.
std::size_t ForeignNode::index_of(std::uint32_t worker) {
  if (worker >= LASTIN_MAX_WORKERS) {
    throw std::invalid_argument(
        fmt::format("a worker's number is below {}, or LASTIN_NO_WORKER", LASTIN_MAX_WORKERS));
  }
  if (worker >= worker_indexes_.size()) worker_indexes_.resize(worker + 1);
  std::optional<std::uint16_t>& index = worker_indexes_[worker];
  if (!index) index = workers_++;
  return *index;
}

void ForeignNode::begin_op(Kind& kind, std::uint32_t worker) {
  if (worker == LASTIN_NO_WORKER) return;
  profiler()->tracer().begin_on(index_of(worker), kind, host().now());
}

Origin ForeignNode::report_op(Kind& kind, const Origin& after, std::uint32_t worker,
                              LocalTime began, LocalTime ended) {
  if (ended < began) throw std::invalid_argument("an op ends before it begins");
  Tracer& tracer = profiler()->tracer();
  if (worker == LASTIN_NO_WORKER) return tracer.record(kind, after, began, ended);
  const std::size_t index = index_of(worker);
  if (began < tracer.end_on(index).at) {
    throw std::invalid_argument(
        fmt::format("an op begins before worker {}'s previous one has ended", worker));
  }
  tracer.record_on(index, kind, after, began, ended);
  return tracer.end_on(index);
}

// A send waits for those before it, so it is compared with others that follow the same op and as
// many sends.
WaitJudge& ForeignNode::judge_of_send(const Origin& end, LocalTime now) {
  Tracer& tracer = profiler()->tracer();
  const RingEntry* op = tracer.ring().find(end.release.from.op);
  const auto earlier = std::ranges::count_if(sends_, [&](LocalTime at) { return at >= end.at; });
  sends_[sent_++ % sends_.size()] = now;
  const std::uint64_t place = (op != nullptr ? raw(op->kind->id) : 0) + raw(sending_->id) +
                              static_cast<std::uint64_t>(earlier);
  if (send_judges_.size() >= kMaxSendPlaces && !send_judges_.contains(place))
    return sending_->waits;
  return send_judges_.try_emplace(place, tracer.typicals(), place, config().self).first->second;
}

void ForeignNode::send(const Origin& after) {
  Tracer& tracer = profiler()->tracer();
  Origin end = tracer.as_op(after, piggyback_);
  // A transit counts from the sender's op. So a late send is an op, whose wait is this node's.
  if (sending_ == nullptr) sending_ = &tracer.unjudged("(send)");
  const LocalTime now = piggyback_.now();
  WaitJudge& judge = judge_of_send(end, now);
  if (now - end.at > kPromptSendNs) {
    end = tracer.record_wait(*sending_, judge, end, now);
  } else {
    Stalls unused;
    judge.held(now - end.at, unused);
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
