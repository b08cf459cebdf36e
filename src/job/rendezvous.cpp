#include "job/rendezvous.h"

#include <fmt/format.h>
#include <poll.h>

#include <thread>

#include "base/bytes.h"
#include "net/stream_acceptor.h"

namespace lastin {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxAddressTableBytes = std::size_t{128} << 20;
// Callers that have not yet shown the key. One more pushes out the oldest.
constexpr std::size_t kMaxStrangers = 32;
constexpr auto kGreetingLimit = 5s;
constexpr std::string_view kLateRemedy = "check that it was started, or raise the node timeout";

bool has_event(int fd, short events) {
  pollfd watched{fd, events};
  return poll(&watched, 1, 0) > 0;
}

}  // namespace

std::string encode_entries(const Entries& entries) {
  ByteWriter out;
  for (const auto& [party, entry] : entries) {
    out.varint(party);
    out.text(entry);
  }
  return out.str();
}

Entries decode_entries(std::string_view bytes) {
  Entries entries;
  for (ByteReader in(bytes); !in.done();) {
    const std::uint32_t party = raw(in.node());
    entries[party] = in.text();
  }
  return entries;
}

Rendezvous::Rendezvous(Party self, std::string_view key, Fd listener, const FindParent& find_parent,
                       Deadline deadline)
    : self_(self) {
  // A key of its own, so that a collector is not taken for a party.
  const std::string own_key = "rendezvous " + std::string(key);
  if (self.has_children()) accept_children(own_key, listener, deadline);
  listener = Fd();
  if (self.index != 0) call_parent(own_key, find_parent, deadline);
}

void Rendezvous::accept_children(std::string_view key, const Fd& listener, Deadline deadline) {
  const std::uint32_t first = self_.index * kFanOut + 1;
  const std::uint32_t end = std::min(first + kFanOut, self_.count);
  StreamAcceptor acceptor(listener, std::string(key), kMaxAddressTableBytes, kMaxStrangers);
  while (children_.size() < end - first) {
    std::optional<Stream> caller = acceptor.accept(deadline);
    if (!caller) {
      std::uint32_t missing = first;
      while (children_.contains(missing)) ++missing;
      throw std::runtime_error(
          fmt::format("{} {} did not join the run in time; {}", self_.noun, missing, kLateRemedy));
    }
    const auto greeting = caller->receive(std::min(deadline, Clock::now() + kGreetingLimit));
    if (!greeting || greeting->size() != sizeof self_.index) continue;
    const auto index = ByteReader(*greeting).fixed<std::uint32_t>();
    if (index < first || index >= end || children_.contains(index)) continue;
    caller->send("", deadline);
    children_.emplace(index, std::move(*caller));
  }
}

void Rendezvous::call_parent(std::string_view key, const FindParent& find_parent,
                             Deadline deadline) {
  ByteWriter greeting;
  greeting.fixed(self_.index);
  for (auto pause = 2ms;; pause = std::min(2 * pause, 100ms)) {
    if (Clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("{} {} did not answer in time; {}", self_.noun, self_.parent(), kLateRemedy));
    }
    try {
      if (const auto address = find_parent()) {
        parent_ = Stream::connect(*address, key, kMaxAddressTableBytes);
        parent_->send(greeting.str());
        if (parent_->receive(std::min(deadline, Clock::now() + kGreetingLimit))) return;
        if (parent_->greeted()) break;
      }
    } catch (const StreamError&) {
      // It is not listening yet.
    }
    std::this_thread::sleep_for(pause);
  }
  if (!parent_->receive(deadline)) {
    throw BadInput(
        fmt::format("{0} {1} refused {0} {2}; give all the same key, and each its own index",
                    self_.noun, self_.parent(), self_.index));
  }
}

std::map<std::uint32_t, std::string> Rendezvous::gather(std::string mine, Deadline deadline) {
  Entries entries{{self_.index, std::move(mine)}};
  for (auto& [index, link] : children_) {
    entries.merge(decode_entries(link.receive(deadline).value_or("")));
  }
  if (parent_) parent_->send(encode_entries(entries), deadline);
  return entries;
}

std::string Rendezvous::broadcast(std::string message, Deadline deadline) {
  if (parent_) {
    auto heard = parent_->receive(deadline);
    if (!heard) {
      throw std::runtime_error(fmt::format("{} {} left before the run began; see its own error",
                                           self_.noun, self_.parent()));
    }
    message = std::move(*heard);
  }
  for (auto& [index, link] : children_) link.send(message, deadline);
  return message;
}

std::optional<std::uint32_t> Rendezvous::departed() const {
  if (parent_ && has_event(parent_->fd(), POLLRDHUP)) return self_.parent();
  for (const auto& [index, link] : children_) {
    if (has_event(link.fd(), POLLRDHUP)) return index;
  }
  return std::nullopt;
}

}  // namespace lastin
