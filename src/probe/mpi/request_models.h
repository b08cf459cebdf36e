// The models of the calls that start, complete or free requests.
#pragma once

#include <span>

#include "probe/mpi/ignored_statuses.h"
#include "probe/mpi/models.h"

namespace lastin::mpi {

inline std::span<MPI_Request> requests_of(MPI_Request* request, auto... /*rest*/) {
  return {request, request != nullptr ? 1U : 0U};
}
inline std::span<MPI_Request> requests_of(int count, MPI_Request* requests, auto... /*rest*/) {
  return {requests, requests != nullptr ? static_cast<std::size_t>(std::max(count, 0)) : 0};
}

struct Start {
  static int run(Thread& thread, const Caller& caller, auto real, auto... args) {
    const auto each = [&](auto visit) {
      const Lock lock = lock_calls();
      for (MPI_Request request : requests_of(args...)) {
        Pending* const found = pending.find(bits_of(request));
        if (found != nullptr && found->persistent) visit(*found);
      }
    };
    thread.lane().enter(thread.op_ending_at(caller), {});
    each([&](Pending& request) {
      request.spent = false;
      thread.start(request.other);
      if (request.other.posts[0].action == Action::send || request.other.collective != nullptr)
        thread.lane().sent(request.payload.size);
      thread.lane().packs(request.payload.spread);
    });
    const int result = real(args...);
    if (!thread.lane().returned()) return thread.lane().pass(), result;
    each([&](const Pending& request) { thread.await(request.other); });
    thread.lane().leave();
    return result;
  }
};

struct FreeRequest {
  static int run(Thread& /*thread*/, const Caller& /*caller*/, auto real, MPI_Request* request) {
    if (request != nullptr) {
      const Lock lock = lock_calls();
      if (Pending* const found = pending.find(bits_of(*request))) found->forget();
    }
    return real(request);
  }
};

// Each of these calls `done` with the place of each completed request, and that of its status.
// The overloads are for MPI_Wait... and MPI_Test...
struct One {
  static MPI_Status* ignored() { return MPI_STATUS_IGNORE; }
  static void each(auto done, MPI_Request* /*request*/, MPI_Status* /*status*/) { done(0, 0); }
  static void each(auto done, MPI_Request* /*request*/, const int* flag, MPI_Status* /*status*/) {
    if (*flag != 0) done(0, 0);
  }
};
struct All {
  static MPI_Status* ignored() { return MPI_STATUSES_IGNORE; }
  static void each(auto done, int count, MPI_Request* /*requests*/, MPI_Status* /*statuses*/) {
    for (int i = 0; i < count; ++i) done(i, i);
  }
  static void each(auto done, int count, MPI_Request* requests, const int* flag,
                   MPI_Status* statuses) {
    if (*flag != 0) each(done, count, requests, statuses);
  }
};
struct Any {
  static MPI_Status* ignored() { return MPI_STATUS_IGNORE; }
  static void each(auto done, int /*count*/, MPI_Request* /*requests*/, const int* index,
                   auto... /*rest*/) {
    if (*index != MPI_UNDEFINED) done(*index, 0);
  }
};
struct Some {
  static MPI_Status* ignored() { return MPI_STATUSES_IGNORE; }
  static void each(auto done, int /*count*/, MPI_Request* /*requests*/, const int* completed,
                   const int* indexes, MPI_Status* /*statuses*/) {
    if (*completed == MPI_UNDEFINED) return;
    for (int i = 0; i < *completed; ++i) done(indexes[i], i);
  }
};

inline constexpr bool kBlocks = true;
inline constexpr bool kPolls = false;

template <class Which, bool Blocks>
struct Complete {
  static bool is_common(auto... /*args*/) requires Blocks { return true; }
  static int run(Thread& thread, const auto& caller, auto real, auto... args) {
    // The call overwrites the requests, and the program may not want the statuses.
    const std::span<MPI_Request> requests = requests_of(args...);
    if constexpr (std::is_same_v<Which, One>) {
      const std::uint64_t handle = requests.empty() ? 0 : bits_of(requests[0]);
      MPI_Status status;
      return complete(thread, caller, real, &handle, &status, args...);
    } else {
      auto* const handles = static_cast<std::uint64_t*>(
          thread.scratch((requests.size() + 1) * (sizeof(std::uint64_t) + sizeof(MPI_Status))));
      if (handles == nullptr) return process.give_up(), real(args...);
      std::ranges::transform(requests, handles, bits_of<MPI_Request>);
      return complete(thread, caller, real, handles,
                      reinterpret_cast<MPI_Status*>(handles + requests.size()), args...);
    }
  }

  static int complete(Thread& thread, const auto& caller, auto real, const std::uint64_t* handles,
                      MPI_Status* own_statuses, auto... args) {
    const std::span<MPI_Request> requests = requests_of(args...);
    MPI_Status*& statuses = last_arg(args...);
    if constexpr (!kRequestsShowStatuses) {
      if (process.any_wildcard.load(std::memory_order_relaxed) && statuses == Which::ignored()) {
        const Lock lock = lock_calls(caller);
        if (holds_a_wildcard({handles, requests.size()})) statuses = own_statuses;
      }
    }
    Thread::Lane& lane = thread.lane();
    if constexpr (Blocks) {
      thread.enter_wait(caller);
    } else {
      thread.poll(caller);
    }

    const int result = real(args...);
    if constexpr (!kRequestsShowStatuses && Blocks && std::is_same_v<Which, All>) {
      if (statuses == own_statuses) free_as_if_ignored(requests, statuses);
    }
    const auto each_done = [&](auto visit) {
      const Lock lock = lock_calls(caller);
      const auto done = [&](int index, int status) {
        if (handles[index] == bits_of(MPI_REQUEST_NULL)) return;
        visit(pending.find(handles[index]), requests[index] != MPI_REQUEST_NULL, index, status);
      };
      if (result == MPI_SUCCESS) Which::each(done, args...);
    };
    if constexpr (!Blocks) {
      // A request that lives on must not end the wait for those that are polled beside it.
      bool news = result != MPI_SUCCESS;
      each_done([&](Pending* request, bool lives_on, int /*index*/, int /*status*/) {
        news = news || request == nullptr || !lives_on || !request->spent;
        if (request != nullptr) request->spent = lives_on;
      });
      if (!news) return thread.poll_failed(), result;
      lane.enter_after_polls(thread.op_ending_at(caller), {});
    }
    if (Blocks ? lane.returned() : lane.returned_from_polls()) {
      each_done([&](const Pending* request, bool /*lives_on*/, int index, int status) {
        if (request == nullptr) return;
        if (request->is_message) return thread.await({{request->message}});
        Plan plan = request->other;
        if (plan.status_names_sender()) {
          const MPI_Status* const matched =
              statuses != Which::ignored() ? &statuses[status] : status_in(handles[index]);
          if (matched != nullptr) resolve(plan, *matched);
        }
        thread.await(plan);
      });
    }
    Blocks ? lane.leave() : lane.leave_polls();
    return result;
  }
};

// A test that leaves the request as it is. The wait that must follow finds nothing left to do.
struct GetStatus {
  static int run(Thread& thread, const Caller& caller, auto real, MPI_Request request, int* flag,
                 MPI_Status* status) {
    const auto test = [&](MPI_Request* /*copy*/, int* done, MPI_Status* filled) {
      return real(request, done, filled);
    };
    return Complete<One, kPolls>::run(thread, caller, test, &request, flag, status);
  }
};
template <class Which>
struct GetStatuses {
  static int run(Thread& thread, const Caller& caller, auto real, int count,
                 const MPI_Request* requests, auto... rest) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): only `real` could write to them.
    auto* const unchanged = const_cast<MPI_Request*>(requests);
    return Complete<Which, kPolls>::run(thread, caller, real, count, unchanged, rest...);
  }
};

}  // namespace lastin::mpi
