#include "job/rendezvous.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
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

// A party that waits for a child tells its parent so this often, until it is heard.
constexpr auto kWaitingPeriod = 500ms;
// No entries begin so, since party 0 is nobody's child.
constexpr char kNewsMark = 0;

bool has_hung_up(const Stream& link) {
  pollfd watched{link.fd(), POLLRDHUP, 0};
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
  if (self.has_children()) accept_children(own_key, listener, find_parent, deadline);
  listener = Fd();
  if (self.index != 0) call_parent(own_key, find_parent, deadline);
}

void Rendezvous::accept_children(std::string_view key, const Fd& listener,
                                 const FindParent& find_parent, Deadline deadline) {
  const std::uint32_t first = self_.index * kFanOut + 1;
  const std::uint32_t end = std::min(first + kFanOut, self_.count);
  StreamAcceptor acceptor(listener, std::string(key), kMaxAddressTableBytes, kMaxStrangers);
  std::map<std::uint32_t, std::uint32_t> awaited_by;
  std::uint32_t told = 0;
  while (children_.size() < end - first) {
    std::optional<Stream> caller =
        acceptor.accept(std::min(deadline, Clock::now() + kWaitingPeriod));
    if (!caller) {
      std::uint32_t missing = first;
      while (children_.contains(missing)) ++missing;
      if (awaited_by.contains(missing)) missing = awaited_by[missing];
      if (Clock::now() >= deadline) {
        throw std::runtime_error(fmt::format("{} {} did not join the run in time; {}", self_.noun,
                                             missing, kLateRemedy));
      }
      if (self_.index != 0 && missing != told && tell_parent_of(missing, key, find_parent))
        told = missing;
      continue;
    }
    const auto greeting = caller->receive(std::min(deadline, Clock::now() + kGreetingLimit));
    if (!greeting || greeting->size() < sizeof self_.index) continue;
    ByteReader in(*greeting);
    const auto index = in.fixed<std::uint32_t>();
    if (in.remaining() == sizeof index) {
      awaited_by[index] = in.fixed<std::uint32_t>();
      caller->send("", deadline);
    }
    if (greeting->size() != sizeof index) continue;
    // One that has left since may be started again.
    std::erase_if(children_, [](const auto& child) { return has_hung_up(child.second); });
    if (index < first || index >= end || children_.contains(index)) continue;
    caller->send("", deadline);
    children_.emplace(index, std::move(*caller));
  }
}

// Otherwise the parent would name this party, which calls only once all below it have come.
bool Rendezvous::tell_parent_of(std::uint32_t missing, std::string_view key,
                                const FindParent& find_parent) const try {
  const auto address = find_parent();
  if (!address) return false;
  ByteWriter greeting;
  greeting.fixed(self_.index);
  greeting.fixed(missing);
  Stream parent = Stream::connect(*address, key, kMaxAddressTableBytes);
  parent.send(greeting.str());
  return parent.receive(Clock::now() + kWaitingPeriod).has_value();
} catch (const StreamError&) {
  return false;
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
    while (!early_.contains(index)) {
      std::optional<std::string> message = link.receive(deadline);
      if (message && message->starts_with(kNewsMark)) continue;
      early_[index] = std::move(message).value_or("");
    }
    entries.merge(decode_entries(early_[index]));
  }
  early_.clear();
  if (parent_) parent_->send(encode_entries(entries), deadline);
  return entries;
}

bool Rendezvous::can_gather() const {
  return std::ranges::all_of(children_, [&](const auto& child) {
    return early_.contains(child.first) || unlinked_.contains(child.first);
  });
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

std::string Rendezvous::pass_down(std::string message, Deadline deadline) {
  // The first byte keeps it apart from news.
  message = "." + message;
  if (parent_) {
    do {
      message = parent_->receive(deadline).value_or(".");
    } while (message.starts_with(kNewsMark));
  }
  for (auto& [index, link] : children_) link.send(message, deadline);
  return message.erase(0, 1);
}

void Rendezvous::tell_neighbours(const std::string& news) {
  if (parent_) parent_->send(kNewsMark + news, Clock::now());
  for (auto& [index, link] : children_) link.send(kNewsMark + news, Clock::now());
}

std::vector<std::pair<std::uint32_t, std::string>> Rendezvous::take_news() {
  std::vector<std::pair<std::uint32_t, std::string>> news;
  const auto listen_to = [&](std::uint32_t index, Stream& link) {
    if (unlinked_.contains(index)) return;
    try {
      while (std::optional<std::string> message = link.pump()) {
        if (message->starts_with(kNewsMark)) {
          news.emplace_back(index, message->substr(1));
        } else {
          early_[index] = std::move(*message);
        }
      }
    } catch (const StreamError&) {
      unlinked_.insert(index);
    }
  };
  if (parent_) listen_to(self_.parent(), *parent_);
  for (auto& [index, link] : children_) listen_to(index, link);
  return news;
}

}  // namespace lastin
