#include "probe/tasks/mail.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace lastin {
namespace {

constexpr std::uint64_t kUnclaimedBytes = std::uint64_t{8} << 20;
// From here on a sender's spawned successor waits too. Not sooner, since that may be the very op
// that asks for another node's mail.
constexpr std::uint64_t kFarUnclaimedBytes = std::uint64_t{64} << 20;
constexpr std::uint64_t kCreditBytes = kUnclaimedBytes / 4;
constexpr std::uint64_t kBytesPerEvent = 400;
constexpr Nanos kLateMailNs = 5 * kMilli;

}  // namespace

struct Mail::Letter final : Effect {
  Mail* mail = nullptr;
  NodeId to{};
  std::uint64_t tag = 0;
  EventPtr room;  // If its sender has been braked.

  EventPtr perform(const Origin& end) override { return mail->post(*this, end); }
  EventPtr brake() override { return mail->brake(*this); }
};

// For a sender that may be held, whose chain goes on at whatever asked for its mail.
struct Mail::Credit final : Effect {
  Mail* mail = nullptr;
  Address address;
  bool sender_held = false;

  EventPtr perform(const Origin& end) override {
    mail->give_credit(address, sender_held, &end);
    return nullptr;
  }
};

bool Mail::refuses(const Account& account, std::size_t payload_bytes) {
  return !Scheduler::in_body() &&
         account.unclaimed_bytes + account.unsent_bytes + payload_bytes > kMaxOutsideBytes;
}

EventPtr Mail::recount(NodeId to, std::size_t payload_bytes) {
  Account& account = accounts_[to];
  if (account.unclaimed_bytes == 0 || !refuses(account, payload_bytes)) return nullptr;
  tell(to, Word::recount);
  EventPtr answer = scheduler_.make_event();
  answer->by_mail = true;
  return account.recounts.emplace_back(std::move(answer));
}

void Mail::tell(NodeId to, Word word) {
  ByteWriter& out = core_.mesh().compose(MessageType::credit);
  out.id(word);
  core_.mesh().send(to, out.view());
}

void Mail::send(NodeId to, std::uint64_t tag, std::string_view payload, const EventPtr& after) {
  Account& account = accounts_[to];
  if (refuses(account, payload.size())) {
    throw std::length_error(
        fmt::format("node {} has not yet asked for {} MiB of this node's mail: wait until it has, "
                    "or send from ops, which are slowed down instead",
                    raw(to), kMaxOutsideBytes >> 20));
  }
  account.unsent_bytes += payload.size();
  auto letter = make_hot<Letter>();
  letter->mail = this;
  letter->to = to;
  letter->tag = tag;
  letter->payload = payload;
  scheduler_.issue(std::move(letter), kSendCall, after);
}

EventPtr Mail::post(const Letter& letter, const Origin& end) {
  Mesh& mesh = core_.mesh();
  Account& account = accounts_[letter.to];
  const bool full = account.unclaimed_bytes > scheduler_.first_stage().allowed(kUnclaimedBytes);
  account.unsent_bytes -= letter.payload.size();
  account.unclaimed_bytes += letter.payload.size() + kBytesPerEvent;
  if (letter.to == mesh.self()) {
    Origin origin = end;
    origin.release.by = DelayedBy::event;
    deliver({letter.to, letter.tag}, letter.payload, origin, full);
  } else {
    ByteWriter& out = mesh.compose(MessageType::mail);
    out.varint(letter.tag);
    out.u8(full ? 1 : 0);
    out.text(letter.payload);
    if (core_.profiler() != nullptr) encode_sender(end, account.sent, out);
    mesh.send_stamped(letter.to, out.view(), end.at);
  }
  if (!full) return nullptr;
  EventPtr room = letter.room && letter.room->awaited > 0 ? letter.room : scheduler_.make_event();
  room->origin = end;
  return account.held.emplace(letter.tag, std::move(room))->second;
}

EventPtr Mail::brake(Letter& letter) {
  Account& account = accounts_[letter.to];
  if (account.unclaimed_bytes <= scheduler_.second_stage().allowed(kFarUnclaimedBytes))
    return nullptr;
  return add_pending(account.braked, letter.room = scheduler_.make_event());
}

void Mail::on_mail(const Envelope& envelope, ByteReader& in) {
  const std::uint64_t tag = in.varint();
  const bool sender_held = in.u8() != 0;
  const std::string_view payload = in.text();
  Origin origin;
  if (core_.profiler() != nullptr) {
    origin = decode_sender(envelope, accounts_[envelope.from].received, in,
                           core_.profiler()->tracer().likely_summary());
    core_.profiler()->tracer().note_mail(origin);
  }
  deliver({envelope.from, tag}, payload, origin, sender_held);
}

void Mail::deliver(Address address, std::string_view payload, const Origin& origin,
                   bool sender_held) {
  const auto first = unmatched_.lower_bound(address);
  if (first != unmatched_.end()) prefetch_event(first->second.event.get());
  EventPtr event;
  if (first != unmatched_.end() && first->first == address && first->second.event->awaited > 0) {
    event = std::move(first->second.event);
    unmatched_.erase(first);
    if (claimed(address.first, payload.size(), sender_held))
      give_credit_for(origin, address, sender_held);
  } else {
    event = scheduler_.make_event();
    unmatched_.emplace(address, Unmatched{event, sender_held});
    // The sender may be held only for mail that has been claimed, and must hear of that.
    Account& account = accounts_[address.first];
    if (sender_held) ++account.holding;
    if (sender_held && account.uncredited_bytes > 0) give_credit_for(origin, address, false);
  }
  event->sender = address.first;
  event->payload = payload;
  scheduler_.release(event, origin);
}

EventPtr Mail::receive(NodeId from, std::uint64_t tag) {
  const Address address{from, tag};
  const auto first = unmatched_.lower_bound(address);
  if (first == unmatched_.end() || first->first != address || first->second.event->awaited > 0) {
    EventPtr event = scheduler_.make_event();
    event->by_mail = true;
    event->sender = from;
    unmatched_.emplace(address, Unmatched{event});
    return event;
  }
  Unmatched message = std::move(first->second);
  unmatched_.erase(first);
  std::size_t& holding = accounts_[from].holding;
  const bool awaited = holding > 0;
  if (message.sender_held) --holding;
  const bool due = claimed(from, message.event->payload.size(), message.sender_held);
  if (awaited) {
    auto credit = make_hot<Credit>();
    credit->mail = this;
    credit->address = address;
    credit->sender_held = message.sender_held;
    scheduler_.issue(std::move(credit), kReceiveCall, nullptr);
  } else if (due) {
    give_credit(address, false);
  }
  return std::move(message.event);
}

bool Mail::claimed(NodeId from, std::size_t payload_bytes, bool sender_held) {
  Account& account = accounts_[from];
  account.uncredited_bytes += payload_bytes + kBytesPerEvent;
  // Credit goes in lumps only while no sender can be waiting for it.
  return account.uncredited_bytes >= kCreditBytes || sender_held || account.holding > 0;
}

// If the message was taken in late, its sender may be held by now, and has then waited for that.
void Mail::give_credit_for(const Origin& mail, Address address, bool sender_held) {
  std::optional<Origin> claim;
  if (core_.profiler() != nullptr &&
      mail.elapsed_ns + (core_.host().now() - mail.at) >= kLateMailNs)
    core_.attempt([&] { claim = core_.profiler()->tracer().as_op(mail, core_.mesh()); });
  give_credit(address, sender_held, claim ? &*claim : nullptr);
}

void Mail::give_credit(Address address, bool sender_held, const Origin* claim) {
  const auto [from, tag] = address;
  Account& account = accounts_[from];
  if (account.uncredited_bytes == 0 && !sender_held) return;
  ByteWriter& out = core_.mesh().compose(MessageType::credit);
  out.id(Word::credit);
  out.varint(std::exchange(account.uncredited_bytes, 0));
  out.u8(sender_held ? 1 : 0);
  out.varint(tag);
  if (claim != nullptr && core_.profiler() != nullptr) encode_sender(*claim, account.sent, out);
  core_.mesh().send_stamped(from, out.view(), claim != nullptr ? claim->at : LocalTime::never());
}

void Mail::on_credit(const Envelope& envelope, ByteReader& in) {
  Account& account = accounts_[envelope.from];
  const Word word = in.id(Word::recounted);
  if (word == Word::recount) {
    give_credit({envelope.from, 0}, false);
    return tell(envelope.from, Word::recounted);
  }
  if (word == Word::recounted) {
    if (account.recounts.empty()) throw Malformed("a recount was not asked for");
    scheduler_.release(account.recounts.front(), {});
    account.recounts.erase(account.recounts.begin());
    return;
  }
  account.unclaimed_bytes -= in.at_most(account.unclaimed_bytes);
  const bool sender_held = in.u8() != 0;
  const std::uint64_t tag = in.varint();
  std::optional<Origin> claim;
  if (!in.done() && core_.profiler() != nullptr) {
    claim =
        decode_sender(envelope, account.received, in, core_.profiler()->tracer().likely_summary());
  }
  if (account.unclaimed_bytes <= scheduler_.first_stage().allowed(kUnclaimedBytes)) {
    for (const auto& [any_tag, room] : std::exchange(account.held, {})) make_room(room, claim);
  } else if (const auto oldest = account.held.lower_bound(tag);
             sender_held && oldest != account.held.end() && oldest->first == tag) {
    make_room(oldest->second, claim);
    account.held.erase(oldest);
  }
  // At once, or a receiver that is slow to take it all would be taken for one that never asks.
  if (account.unclaimed_bytes <= scheduler_.second_stage().allowed(kFarUnclaimedBytes)) {
    for (const EventPtr& room : std::exchange(account.braked, {})) make_room(room, claim);
  }
}

// The sending op counts as done only now, and so does an arrival that waits for it.
void Mail::make_room(const EventPtr& room, const std::optional<Origin>& claim) {
  if (room->awaited == 0) return;
  if (!claim && room->origin.ends_op()) room->origin.put_off(core_.host().now());
  scheduler_.release(room, claim ? *claim : room->origin);
}

}  // namespace lastin
