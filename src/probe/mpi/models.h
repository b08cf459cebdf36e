// How the wrapper of each kind of call in calls.def runs it. `What` is from posts.h.
//
// A model's run() calls `real`, once, and returns its result. Numbers are positions of arguments.
// A model with is_common(), which it may take from its `What`, accepts a Usual for its Caller.
#pragma once

#include "probe/mpi/creation_tags.h"
#include "probe/mpi/last_meetings.h"
#include "probe/mpi/lifetime.h"
#include "probe/mpi/roomy_stack.h"
#include "probe/mpi/session.h"
#include "probe/mpi/stand_ins.h"
#include "probe/mpi/thread.h"

namespace lastin::mpi {

using timeline::Origin;

template <class What>
Plan plan_of(auto... args) {
  const Lock lock = lock_calls();
  return What::plan(args...);
}

template <class What>
Plan enter(Thread& thread, const auto& caller, auto... args) {
  const auto op = thread.op_ending_at(caller);
  const Lock lock = lock_calls(caller);
  Plan plan = What::plan(args...);
  thread.enter(op, plan);
  return plan;
}

// A stale entry would pass for the new request's, so without memory the recording ends.
inline Pending* place_of(auto handle) {
  Pending* const place = pending.insert(bits_of(handle));
  if (place == nullptr) process.give_up();
  return place;
}
inline void keep(auto handle, const Plan& plan, bool persistent = false, Payload payload = {}) {
  const Lock lock = lock_calls();
  if (Pending* const place = place_of(handle))
    *place = {false, persistent, persistent, {}, plan, payload};
  if (plan.peers.size != 0) process.any_wildcard.store(true, std::memory_order_relaxed);
}
inline void keep_message(auto handle, Post message, const auto& caller) {
  const Lock lock = lock_calls(caller);
  Pending* const place = place_of(handle);
  if (place == nullptr) return;
  place->is_message = true;
  place->persistent = place->spent = false;
  place->message = message;
}

template <class What>
Payload payload_of(auto... args) {
  Payload payload;
  if constexpr (requires { What::sent(args...); }) payload = What::sent(args...);
  if constexpr (requires { What::received(args...); })
    payload.spread = std::max(payload.spread, What::received(args...));
  return payload;
}
// The same for a call that only starts something. A collective then shares the links with others.
template <class What>
Payload started_payload_of(const Communicator* group, auto... args) {
  if constexpr (requires { What::carried(*group, args...); })
    return {group != nullptr ? What::carried(*group, args...) : timeline::SizeClass{}};
  return payload_of<What>(args...);
}
// After the library's call, and before anything else is written.
template <class What>
void note_payload(Thread& thread, int result, auto... args) {
  const Payload payload = likely(result == MPI_SUCCESS) ? payload_of<What>(args...) : Payload{};
  if constexpr (requires { What::sent(args...); }) thread.lane().sent(payload.size);
  thread.lane().packs(payload.spread);
}

template <class What>
struct Blocking : What {
  static int run(Thread& thread, const auto& caller, auto real, auto... args) {
    const Plan plan = enter<What>(thread, caller, args...);
    thread.before_real(plan);
    const int result = real(args...);
    note_payload<What>(thread, result, args...);
    thread.after_real(plan, result);
    thread.leave(plan, plan.synchronises && result == MPI_SUCCESS);
    return result;
  }
};

// Ends a call that is not meant to wait, though it can: for a connection, or for room in a queue.
inline void leave_if_it_waited(Thread& thread, const Plan& plan) {
  if (!thread.lane().returned()) return thread.lane().pass();
  thread.await(plan);
  thread.lane().leave();
}

// The last argument of these two returns a request.
template <class What>
struct Started {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    const Plan plan = enter<What>(thread, caller, args...);
    thread.before_real(plan);
    const int result = real(args...);
    note_payload<What>(thread, result, args...);
    if (result == MPI_SUCCESS) keep(*last_arg(args...), plan);
    if (result == MPI_SUCCESS && plan.collective != nullptr)
      thread.lane().sent(started_payload_of<What>(plan.collective, args...).size);
    thread.after_real(plan, result);
    leave_if_it_waited(thread, plan);
    return result;
  }
};
// The same for a message. Posting one waits for nobody, so the clock is not read a second time.
template <class What>
struct Posted : What {
  static int run(Thread& thread, const auto& caller, auto real, auto... args) {
    const Plan plan = enter<What>(thread, caller, args...);
    const int result = real(args...);
    note_payload<What>(thread, result, args...);
    if (likely(result == MPI_SUCCESS)) {
      plan.peers.size == 0 ? keep_message(*last_arg(args...), plan.posts[0], caller)
                           : keep(*last_arg(args...), plan);
    }
    thread.lane().pass();
    return result;
  }
};
template <class What>
struct Persistent {
  // Making a persistent collective is a collective itself.
  struct Making {
    static Plan plan(auto... args) { return {.collective = What::plan(args...).collective}; }
  };
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    const int result = Blocking<Making>::run(thread, caller, real, args...);
    if (result != MPI_SUCCESS) return result;
    Plan plan = plan_of<What>(args...);
    const Payload payload = started_payload_of<What>(plan.collective, args...);
    if (plan.collective != nullptr) {
      const Lock lock = lock_calls();
      const Communicators::Birth birth{Origin::persistent, thread.lane().op(),
                                       process.system.ticks()};
      plan.collective = communicators.persistent(*plan.collective, plan.generation, birth);
    }
    keep(*last_arg(args...), plan, true, payload);
    return result;
  }
};

// Only a status tells whom a receive or probe for any source matched, if it has no request. These
// calls return their error, so a library does nothing else with a status than to fill it in.
inline void lend_status(MPI_Status*& status, MPI_Status& own) {
  if (status == MPI_STATUS_IGNORE) status = &(own = {});
}

// The last argument returns a status, which says whom a wildcard matched. `Message`, if given,
// returns a matched message.
template <class What, std::size_t Message = 0>
struct WithStatus : What {
  static int run(Thread& thread, const auto& caller, auto real, auto... args) {
    Plan plan = enter<What>(thread, caller, args...);
    const bool is_wildcard =
        !std::is_same_v<decltype(caller), const Usual&> && plan.peers.size != 0;
    MPI_Status own;
    MPI_Status*& status = last_arg(args...);
    if (is_wildcard) lend_status(status, own);
    const int result = real(args...);
    note_payload<What>(thread, result, args...);
    if (is_wildcard && result == MPI_SUCCESS) resolve(plan, *status);
    if constexpr (Message != 0) {
      if (result == MPI_SUCCESS) keep(*arg<Message>(args...), plan);
    }
    thread.leave(plan);
    return result;
  }
};

// A run of polls has ended, and the call that ended it has returned.
inline void end_polls(Thread& thread, const Caller& caller, const Plan& plan) {
  thread.lane().enter_after_polls(thread.op_ending_at(caller), {});
  if (thread.lane().returned_from_polls()) thread.await(plan);
  thread.lane().leave_polls();
}

// The last argument says whether it succeeded.
template <class What>
struct Polled {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    thread.poll(caller);
    const int result = real(args...);
    if (result != MPI_SUCCESS || *last_arg(args...) == 0) return thread.poll_failed(), result;
    end_polls(thread, caller, plan_of<What>(args...));
    return result;
  }
};

template <class What, std::size_t Message = 0>
struct PolledProbe {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    const bool is_wildcard = arg<0>(args...) == MPI_ANY_SOURCE;
    MPI_Status own;
    MPI_Status*& status = last_arg(args...);
    if (is_wildcard) lend_status(status, own);
    thread.poll(caller);
    const int result = real(args...);
    if (result != MPI_SUCCESS || *arg<3>(args...) == 0) return thread.poll_failed(), result;
    Plan plan = plan_of<What>(args...);
    if (is_wildcard) resolve(plan, *status);
    if constexpr (Message != 0) {
      keep(*arg<Message>(args...), plan);
    } else if (thread.lane().has_found(plan.posts[0])) {
      return thread.poll_failed(), result;
    }
    end_polls(thread, caller, plan);
    if constexpr (Message == 0) thread.lane().note_found(plan.posts[0]);
    return result;
  }
};

// `birth` lacks its time.
inline void note_created(Thread& thread, Communicator* parent, MPI_Comm made,
                         Communicators::Birth birth) {
  const Lock lock = lock_calls();
  const timeline::OwnWork work = thread.lane().begin_own_work();
  birth.ticks = work.ticks;
  if (parent == nullptr && birth.origin < Origin::group) return communicators.freed(bits_of(made));
  communicators.created(parent, made, birth);
  thread.lane().end_own_work(work);
}

// The parent is the first argument. If one follows `Made`, it returns a request.
template <Origin How, std::size_t Made>
struct Create {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    const Plan plan = enter<Collective<0>>(thread, caller, args...);
    const Communicators::Birth birth{How, thread.lane().op()};
    int result = MPI_SUCCESS;
    thread.before_real(plan);
    if constexpr (How == Origin::dup) {
      result = thread.run_with_callbacks(plan, [&] { return real(args...); });
    } else {
      result = real(args...);
      thread.leave(plan);
    }
    if (thread.after_real(plan, result)) return result;
    if constexpr (Made + 1 < sizeof...(args)) {
      if (result == MPI_SUCCESS) keep(*last_arg(args...), plan);
    }
    note_created(thread, plan.collective,
                 result == MPI_SUCCESS ? *arg<Made>(args...) : MPI_COMM_NULL, birth);
    return result;
  }
};

// The last argument returns it. Who takes part is known only then, so all such calls share a key.
// `Tag` is from creation_tags.h.
template <Origin How, class Tag>
struct CreateFromGroups {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    Plan plan{{Post{Action::collective, 0, timeline::kNoGeneration}}};
    thread.lane().enter(thread.op_ending_at(caller), plan.posts[0]);
    Communicators::Birth birth{How, thread.lane().op()};
    timeline::Forming* const forming = [makers = Tag::makers(args...)] {
      const Lock lock = lock_calls();
      return communicators.begin_forming(makers.span());
    }();
    const int result = real(args...);
    if (forming != nullptr) result == MPI_SUCCESS ? ++forming->left : --forming->entered;
    MPI_Comm made = result == MPI_SUCCESS ? *last_arg(args...) : MPI_COMM_NULL;
    if (made != MPI_COMM_NULL) birth.tag = Tag::of(args...);
    note_created(thread, nullptr, made, birth);
    const Communicator* followed = plan_of<Collective<0>>(made).collective;
    plan.posts[0].group = followed != nullptr ? followed->members : 0;
    thread.leave(followed != nullptr ? plan : Plan{});
    return result;
  }
  // The other members may still be recording, and wait for this one's part in the tag.
  static int unrecorded(auto real, auto... args) {
    const int result = real(args...);
    if (result == MPI_SUCCESS && *last_arg(args...) != MPI_COMM_NULL) Tag::of(args...);
    return result;
  }
};

// The last argument returns a window or a file.
template <std::size_t Comm>
struct Open {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    const Plan plan = enter<Collective<Comm>>(thread, caller, args...);
    thread.before_real(plan);
    const int result = real(args...);
    thread.leave(plan);
    thread.after_real(plan, result);
    if (result != MPI_SUCCESS) return result;
    const Lock lock = lock_calls();
    const std::uint64_t handle = bits_of(*last_arg(args...));
    if constexpr (!std::is_same_v<std::decay_t<decltype(last_arg(args...))>, MPI_File*>) {
      process.any_window.store(true, std::memory_order_relaxed);
    }
    communicators.freed(handle);
    if (plan.collective != nullptr) communicators.opened(*plan.collective, handle);
    return result;
  }
};

// A communicator, a window or a file.
struct Free {
  static int run(Thread& thread, const Caller& caller, auto real, auto* handle) {
    if (handle == nullptr || bits_of(*handle) == bits_of(MPI_COMM_WORLD)) return real(handle);
    const Plan plan = enter<Collective<0>>(thread, caller, *handle);
    const auto freed = *handle;
    const std::uint64_t id = plan.collective != nullptr ? plan.collective->id : 0;
    int result = MPI_SUCCESS;
    if constexpr (std::is_same_v<decltype(handle), MPI_File*>) {
      result = real(handle);
      thread.leave(plan);
    } else {
      result = thread.run_with_callbacks(plan, [&] { return real(handle); });
    }
    // Only now, since callbacks may use it. But another thread may already have the same handle.
    const Lock lock = lock_calls();
    const Communicator* const held = communicators.find(freed);
    if (result == MPI_SUCCESS && held != nullptr && held->id == id) {
      const timeline::OwnWork work = thread.lane().begin_own_work();
      communicators.freed(bits_of(freed));
      thread.lane().end_own_work(work);
    }
    return result;
  }
};

// Fortran pads its strings with blanks, and MPI does not count them in a name.
constexpr std::string_view unpadded(std::string_view name) {
  return {name.data(), name.find_last_not_of(' ') + 1};
}

struct SetName {
  static int run(Thread& /*thread*/, const Caller& /*caller*/, auto real, MPI_Comm comm,
                 const char* name) {
    const int result = real(comm, name);
    const Lock lock = lock_calls();
    const Communicator* named = result == MPI_SUCCESS ? communicators.find(comm) : nullptr;
    if (named != nullptr)
      process.writer->named(named->slot, process.system.ticks(), unpadded(name));
    return result;
  }
};

// These run whether or not calls are being recorded.
struct Init {
  static int always(auto real, auto... args) {
    with_room(note_entering_init);
    const int result = real(args...);
    if (result == MPI_SUCCESS) with_room(begin_session);
    return result;
  }
};
struct Finalize {
  static int always(auto real) {
    before_finalize();
    const int result = real();
    after_finalize();
    return result;
  }
};
struct FreeType {
  static int always(auto real, MPI_Datatype* type) {
    if (type != nullptr) datatypes.forget(*type);
    return real(type);
  }
};
struct NewErrorHandler {
  static int always(auto real, auto* handler, MPI_Errhandler* made) {
    ErrorHandler* const stand_in = stand_in_for(reinterpret_cast<ErrorHandler*>(handler));
    return real(reinterpret_cast<decltype(handler)>(stand_in), made);
  }
};
struct NewKey {
  static int always(auto real, auto* copy, auto* on_delete, int* key, void* state) {
    if (!LastMeetings::kMayHideAFailure) return real(copy, on_delete, key, state);
    using Any = void();
    DeleteFunction* const stand_in =
        stand_in_for(reinterpret_cast<DeleteFunction*>(reinterpret_cast<Any*>(on_delete)));
    return real(copy, reinterpret_cast<decltype(on_delete)>(reinterpret_cast<Any*>(stand_in)), key,
                state);
  }
};
struct EndOfSession {
  static int always(auto real, auto... args) {
    report_if_worldless();
    return real(args...);
  }
};
struct Abort {
  static int always(auto real, MPI_Comm comm, int code) {
    abort_session(code);
    return real(comm, code);
  }
};

}  // namespace lastin::mpi
