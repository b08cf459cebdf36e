// The questions and replies of Topic::links.
#pragma once

#include <functional>
#include <map>

#include "agent/topics.h"

namespace lastin::agent {

class LinkRequests {
 public:
  enum class Kind : std::uint8_t { far_ends, series, trial, echo, reply };
  // A question that has come.
  struct Request {
    Kind kind{};
    NodeId from{};
    std::uint64_t serial = 0;
    LocalTime received;
  };
  // The round trip leaves out the time that the other agent took.
  using OnReply = std::function<void(ByteReader& body, Nanos round_trip_ns)>;

  explicit LinkRequests(Post& post) : post_(post) {}

  // In these two, `write` is given the ByteWriter for the body.
  void send(NodeId agent, Kind kind, auto write, OnReply on_reply) {
    ByteWriter& out = begin(kind, ++serial_);
    write(out);
    open_[serial_] = {post_.now(), std::move(on_reply)};
    post_.send(agent, out.view());
  }
  void reply(const Request& request, auto write) {
    ByteWriter& out = begin(Kind::reply, request.serial);
    out.zigzag(post_.now() - request.received);
    write(out);
    post_.send(request.from, out.view());
  }

  // Hands a reply to whoever waits for it. Of a question, it leaves the body in `in`.
  std::optional<Request> take(const Envelope& envelope, ByteReader& in) {
    const Request request{in.id(Kind::reply), envelope.from, in.varint(), envelope.received};
    if (request.kind != Kind::reply) return request;
    const auto open = open_.extract(request.serial);
    if (!open) throw Malformed("an answer came to no question");
    const Nanos held_ns = in.span_ns();
    open.mapped().on_reply(in, request.received - open.mapped().asked - held_ns);
    return std::nullopt;
  }
  [[nodiscard]] bool idle() const { return open_.empty(); }

 private:
  struct Open {
    LocalTime asked;
    OnReply on_reply;
  };

  ByteWriter& begin(Kind kind, std::uint64_t serial) {
    ByteWriter& out = compose(post_, Topic::links);
    out.id(kind);
    out.varint(serial);
    return out;
  }

  Post& post_;
  std::uint64_t serial_ = 0;
  std::map<std::uint64_t, Open> open_;
};

}  // namespace lastin::agent
