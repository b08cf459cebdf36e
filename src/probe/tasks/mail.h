// Remote events: messages with a payload, matched to receivers by sender and tag.
#pragma once

#include <map>

#include "probe/tasks/scheduler.h"

namespace lastin {

class Mail {
 public:
  static constexpr std::size_t kMaxPayloadBytes = std::size_t{16} << 20;

  // Only ops can be held back: blocking the program's own thread would deadlock two nodes that both
  // send before they receive. So past this much for one receiver, its sends are refused.
  static constexpr std::uint64_t kMaxOutsideBytes = std::uint64_t{256} << 20;

  Mail(Core& core, Scheduler& scheduler) : core_(core), scheduler_(scheduler) {}

  // Mail on its way counts too, and may have been asked for. So if a send would be refused, this
  // gives an event for when `to` has had all of it, and said. That needs nothing of its program.
  EventPtr recount(NodeId to, std::size_t payload_bytes);
  // Throws std::length_error past that limit.
  void send(NodeId to, std::uint64_t tag, std::string_view payload, const EventPtr& after);
  EventPtr receive(NodeId from, std::uint64_t tag);

  // Visits the sender, tag and event of each message that is asked for, and has not come.
  void each_awaited(auto visit) const {
    for (const auto& [address, one] : unmatched_) {
      if (one.event->awaited > 0) visit(address.first, address.second, *one.event);
    }
  }

  void on_mail(const Envelope& envelope, ByteReader& in);
  void on_credit(const Envelope& envelope, ByteReader& in);

 private:
  struct Letter;
  struct Credit;
  enum class Word : std::uint8_t { credit, recount, recounted };
  using Address = std::pair<NodeId, std::uint64_t>;
  // Limits what a sender can pile up on a receiver that does not ask for it.
  struct Account {
    std::uint64_t unclaimed_bytes = 0;   // Sent there.
    std::uint64_t unsent_bytes = 0;      // Payloads for there that wait for an event.
    std::uint64_t uncredited_bytes = 0;  // Claimed from there.
    std::size_t holding = 0;             // Unclaimed messages from there that held their senders.
    // By tag, the senders that wait for room, or for their own message to be claimed. Without the
    // latter, one op's backlog could stop another that the receiver needs in order to catch up.
    std::multimap<std::uint64_t, EventPtr> held;
    std::vector<EventPtr>
        braked;  // Senders that wait for room, perhaps before their message has left.
    std::vector<EventPtr> recounts;  // Oldest first.
    PathSummaryStream sent;
    PathSummaryStream received;
  };
  struct Unmatched {
    EventPtr event;
    bool sender_held = false;
  };

  static bool refuses(const Account& account, std::size_t payload_bytes);
  void tell(NodeId to, Word word);
  EventPtr post(const Letter& letter, const Origin& end);
  EventPtr brake(Letter& letter);
  // `claim` is what made room, if that was an op or a call on the receiver.
  void make_room(const EventPtr& room, const std::optional<Origin>& claim);
  void deliver(Address address, std::string_view payload, const Origin& origin, bool sender_held);
  // Whether credit is now due.
  bool claimed(NodeId from, std::size_t payload_bytes, bool sender_held);
  void give_credit_for(const Origin& mail, Address address, bool sender_held);
  void give_credit(Address address, bool sender_held, const Origin* claim = nullptr);

  Core& core_;
  Scheduler& scheduler_;
  // For each address, either receivers that wait or messages that do, oldest first.
  HotMultimap<Address, Unmatched> unmatched_;
  HotHashMap<NodeId, Account> accounts_;
};

}  // namespace lastin
