// The insides of events, and of the ops and effects that wait for them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hot_heap.h"
#include "base/prefetch.h"
#include "inband/tracer.h"

namespace lastin {

struct EventState;
using EventPtr = std::shared_ptr<EventState>;

// A count of things awaited. What happens when it reaches zero depends on the role.
struct EventState {
  enum class Role : std::uint8_t {
    plain,   // It triggers.
    task,    // It becomes ready to run, and then waits again as a plain event.
    effect,  // It is carried out.
  };

  EventState() = default;
  EventState(const EventState&) = delete;
  EventState& operator=(const EventState&) = delete;
  // Frees a long line of waiters, as a failed run leaves behind, without deep recursion.
  ~EventState();

  Role role = Role::plain;
  std::atomic<bool> triggered = false;  // Read without the node's lock.
  std::atomic<bool> polled = false;     // The program has asked for it, so far in vain.
  bool by_mail = false;                 // A message alone may be enough to release it.
  bool is_brake = false;                // It may be released ahead of what it waits for.
  bool blocks_thread = false;           // The program has called wait() for it.
  std::uint32_t awaited = 0;
  EventId id{};
  EventId precondition{};  // The event that it waited for.
  Origin origin;           // Of the latest thing awaited. Kept only with profiling on.
  HotVector<EventPtr> waiters;
  std::optional<NodeId> sender;  // If it is a message.
  std::string payload;
};

// With the counts of its owners, which come just before it.
[[gnu::always_inline]] inline void prefetch_event(const EventState* event,
                                                  std::size_t bytes = sizeof(EventState)) {
  constexpr std::size_t kCountBytes = 16;
  prefetch(reinterpret_cast<const char*>(event) - kCountBytes, kCountBytes + bytes);
}

// Appends an event, and now and then removes those that have been released.
const EventPtr& add_pending(std::vector<EventPtr>& events, EventPtr event);

struct Task : EventState {
  const char* name = nullptr;
  Kind* kind = nullptr;  // Null with profiling off.
  std::function<void()> body;
  int order = 0;
  HotVector<EventPtr> issued;  // By the body. Each awaits its return.
  std::string error;           // What the body threw.
  // It or an op that led to it was braked. The next spawned op of that one's name waits for this.
  EventPtr brake;
  const char* braked_name = nullptr;
  bool braked_effect_waits = false;
  std::size_t worker = 0;
  LocalTime began;
};

// A send, a credit or an arrival.
struct Effect : EventState {
  virtual ~Effect() = default;
  // `end` is that of a local op. Returns an event if the issuer should slow down until then.
  virtual EventPtr perform(const Origin& end) = 0;
  // Asked once, as the op that issued it ends. Returns an event if the node is so far ahead that
  // the op and its spawned successor must wait, even if the effect itself still does.
  virtual EventPtr brake() { return nullptr; }
};

}  // namespace lastin
