#include "net/rendezvous.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>
#include <vector>

#include "record/bytes.h"

namespace lastin {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxRosterBytes = std::size_t{128} << 20;
// Callers that have not yet shown the key. One more pushes out the oldest.
constexpr std::size_t kMaxStrangers = 32;
constexpr std::string_view kPatience = "check that it was started, or raise the node timeout";

bool has_event(int fd, short events) {
  pollfd watched{fd, events};
  return poll(&watched, 1, 0) > 0;
}

// Makes a socket count as readable only once it holds this much, or is closed.
void wake_at(int fd, int bytes) { setsockopt(fd, SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes); }

}  // namespace

Rendezvous::Rendezvous(Party self, std::string_view key, Fd listener, const FindParent& find_parent,
                       Deadline deadline)
    : self_(self) {
  if (self.has_children()) accept_children(key, listener, deadline);
  listener = Fd();
  if (self.index != 0) call_parent(key, find_parent, deadline);
}

void Rendezvous::accept_children(std::string_view key, const Fd& listener, Deadline deadline) {
  const std::uint32_t first = self_.index * kFanOut + 1;
  const std::uint32_t end = std::min(first + kFanOut, self_.count);
  fcntl(listener.get(), F_SETFL, O_NONBLOCK);
  std::vector<SignedLink> strangers;
  while (children_.size() < end - first) {
    if (Clock::now() >= deadline) {
      std::uint32_t missing = first;
      while (children_.contains(missing)) ++missing;
      throw std::runtime_error(
          fmt::format("{} {} did not join the run in time; {}", self_.noun, missing, kPatience));
    }
    std::vector<pollfd> watched{{listener.get(), POLLIN}};
    for (const SignedLink& link : strangers) watched.push_back({link.fd(), POLLIN});
    poll(watched.data(), watched.size(), milliseconds_until(deadline));

    for (std::size_t i = strangers.size(); i-- > 0;) {
      if (watched[i + 1].revents == 0) continue;
      SignedLink link = std::move(strangers[i]);
      strangers.erase(strangers.begin() + static_cast<std::ptrdiff_t>(i));
      const auto greeting = link.receive(sizeof self_.index, Clock::now());
      if (!greeting || greeting->size() != sizeof self_.index) continue;
      const auto index = ByteReader(*greeting).fixed<std::uint32_t>();
      if (index < first || index >= end || children_.contains(index)) continue;
      wake_at(link.fd(), 1);
      link.send("", deadline);
      children_.emplace(index, std::move(link));
    }
    if (Fd caller(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)); caller) {
      if (strangers.size() == kMaxStrangers) strangers.erase(strangers.begin());
      wake_at(caller.get(), SignedLink::kGreetingBytes);
      strangers.emplace_back(std::move(caller), key);
    }
  }
}

void Rendezvous::call_parent(std::string_view key, const FindParent& find_parent,
                             Deadline deadline) {
  for (auto pause = 2ms; !parent_; pause = std::min(2 * pause, 100ms)) {
    if (Clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("{} {} did not answer in time; {}", self_.noun, self_.parent(), kPatience));
    }
    if (const auto address = find_parent()) {
      parent_ = SignedLink::call(*address, key, std::min(deadline, Clock::now() + 5s));
    }
    if (!parent_) std::this_thread::sleep_for(pause);
  }
  ByteWriter greeting;
  greeting.fixed(self_.index);
  parent_->send(greeting.view(), deadline);
  if (!parent_->receive(0, deadline)) {
    throw BadInput(
        fmt::format("{0} {1} refused {0} {2}; give all the same key, and each its own index",
                    self_.noun, self_.parent(), self_.index));
  }
}

std::map<std::uint32_t, std::string> Rendezvous::gather(std::string mine, Deadline deadline) {
  std::map<std::uint32_t, std::string> entries;
  entries[self_.index] = std::move(mine);
  for (auto& [index, link] : children_) {
    const std::string message = link.receive(kMaxRosterBytes, deadline).value_or("");
    for (ByteReader in(message); !in.done();) {
      const auto party = static_cast<std::uint32_t>(in.at_most(kMaxNodes));
      entries[party] = in.text();
    }
  }
  if (parent_) {
    ByteWriter out;
    for (const auto& [party, entry] : entries) {
      out.varint(party);
      out.text(entry);
    }
    parent_->send(out.view(), deadline);
  }
  return entries;
}

std::string Rendezvous::broadcast(std::string message, Deadline deadline) {
  if (parent_) {
    auto heard = parent_->receive(kMaxRosterBytes, deadline);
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
