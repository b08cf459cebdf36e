// The C API: checks pointers, acts on the node while holding it, and turns exceptions into codes.
#include "lastin/lastin.h"

#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>

#include "probe/capi/event.h"
#include "probe/capi/foreign_host.h"
#include "probe/tasks/naming.h"
#include "probe/tasks/owning_process.h"

struct lastin_barrier {
  lastin_node* node;
  lastin::ForeignBarrier* state;
};

struct lastin_node {
  explicit lastin_node(lastin::Membership membership)
      : run(membership.run.id), host(std::move(membership)) {}

  lastin::OwningProcess owner;
  lastin::RunId run;
  lastin::ForeignHost host;
  // These are used only while holding the node.
  lastin::EventCodec events;
  lastin::OpNames op_names;
  std::map<lastin::BarrierId, lastin_barrier> barriers;
};

namespace lastin {
namespace {

static_assert(sizeof(lastin_event) == 512 && sizeof(lastin_record) == 640 &&
              sizeof(lastin_winner) == 56);

thread_local std::array<char, 512> latest_error;  // NOLINT(*-non-const-global-variables)
thread_local Nanos latest_reading_ns = 0;         // NOLINT(*-non-const-global-variables)

lastin_status report(lastin_status status, const char* message) noexcept {
  std::snprintf(latest_error.data(), latest_error.size(), "%s", message);
  return status;
}

// A cancelled thread would unwind out of a half-changed node, so it is cancelled after the call.
class CancellationPutOff {
 public:
  CancellationPutOff() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  ~CancellationPutOff() { pthread_setcancelstate(before_, nullptr); }
  CancellationPutOff(const CancellationPutOff&) = delete;
  CancellationPutOff& operator=(const CancellationPutOff&) = delete;

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

template <class Action>
lastin_status guarded(const Action& action) noexcept try {
  const CancellationPutOff put_off;
  action();
  return LASTIN_OK;
} catch (const std::logic_error& error) {
  return report(LASTIN_INVALID, error.what());
} catch (const BadInput& error) {
  return report(LASTIN_INVALID, error.what());
} catch (const std::exception& error) {
  return report(LASTIN_FAILED, error.what());
}

template <class T>
T* required(T* pointer, std::string_view name) {
  if (pointer == nullptr) throw std::invalid_argument(fmt::format("`{}` is null", name));
  return pointer;
}

template <class T>
void empty(T* output, lastin_status /*status*/ = LASTIN_OK) {
  if (output != nullptr) *output = {};
}
void empty(lastin_record* record, lastin_status status) {
  if (record == nullptr) return;
  const std::string_view bytes = status == LASTIN_FAILED ? kFailedRecord : "";
  record->size = static_cast<std::uint32_t>(bytes.size());
  std::ranges::copy(bytes, record->bytes);
}

// Runs `action` on the node if the node profiles. Unless it succeeds, the outputs are emptied.
template <Sends kSends = Sends::maybe, class Action, class... Outputs>
lastin_status defining(lastin_node* node, const Action& action, Outputs*... outputs) {
  const bool on = node != nullptr && node->host.config().profile;
  const lastin_status status =
      on ? guarded([&] { node->host.with_node(kSends, action); }) : LASTIN_OK;
  if (!on || status != LASTIN_OK) (empty(outputs, status), ...);
  return status;
}

// The same, for calls that need the run to have started.
template <Sends kSends = Sends::maybe, class Action, class... Outputs>
lastin_status running(lastin_node* node, const Action& action, Outputs*... outputs) {
  const auto once_started = [&](ForeignNode& foreign) {
    if (!foreign.started()) throw std::logic_error("the run has not started: call lastin_start");
    action(foreign);
  };
  return defining<kSends>(node, once_started, outputs...);
}

lastin_node* node_of(const lastin_barrier* barrier) {
  return barrier != nullptr ? barrier->node : nullptr;
}

std::string_view record_at(const void* bytes, std::size_t size) {
  return {static_cast<const char*>(required(bytes, "bytes")), size};
}

std::optional<LocalTime> received_at(ForeignNode& foreign, Nanos received_ns) {
  if (received_ns == LASTIN_TIME_UNKNOWN) return std::nullopt;
  return foreign.checked_time(received_ns, "received_ns");
}

}  // namespace
}  // namespace lastin

using namespace lastin;

const char* lastin_error() { return latest_error.data(); }

lastin_status lastin_open(lastin_node** node) {
  empty(node);
  return guarded([&] {
    required(node, "node");
    *node = new lastin_node(join_run());
  });
}

uint32_t lastin_node_index(const lastin_node* node) {
  return node != nullptr ? raw(node->host.config().self) : 0;
}

uint32_t lastin_node_count(const lastin_node* node) {
  return node != nullptr ? node->host.config().layout->nodes() : 1;
}

uint64_t lastin_run_id(const lastin_node* node) { return node != nullptr ? raw(node->run) : 0; }

lastin_status lastin_start(lastin_node* node) {
  return node != nullptr ? guarded([&] { node->host.start(); }) : LASTIN_OK;
}

lastin_status lastin_close(lastin_node* node, const char* failure) {
  if (node != nullptr && !node->owner.is_this_one()) return LASTIN_OK;
  const CancellationPutOff put_off;  // Freeing the node closes files.
  const std::unique_ptr<lastin_node> owned(node);
  return owned ? guarded([&] { owned->host.finish(failure); }) : LASTIN_OK;
}

int64_t lastin_now_ns() { return latest_reading_ns = MachineClock::read_ns(CLOCK_MONOTONIC_RAW); }

void lastin_merge(lastin_event* into, const lastin_event* other) {
  if (into != nullptr && other != nullptr && time_of(*other) > time_of(*into)) *into = *other;
}

lastin_status lastin_define_op(lastin_node* node, const char* name, const char* file, int line,
                               lastin_op** op) {
  const auto define = [&](ForeignNode& foreign) {
    required(op, "op");
    node->op_names.keep(required(name, "name"));
    const std::string source = source_label(file != nullptr ? file : "", line);
    *op = reinterpret_cast<lastin_op*>(&foreign.profiler()->tracer().kind(name, source));
  };
  return defining(node, define, op);
}

lastin_status lastin_begin_op(lastin_node* node, lastin_op* op, uint32_t worker) {
  return running<Sends::never>(node, [&](ForeignNode& foreign) {
    foreign.begin_op(*reinterpret_cast<Kind*>(required(op, "op")), worker);
  });
}

lastin_status lastin_report_op(lastin_node* node, lastin_op* op, const lastin_event* after,
                               uint32_t worker, int64_t began_ns, int64_t ended_ns,
                               lastin_event* done) {
  const auto report_op = [&](ForeignNode& foreign) {
    Kind& kind = *reinterpret_cast<Kind*>(required(op, "op"));
    foreign.note_reading({latest_reading_ns});
    const LocalTime began = foreign.checked_time(began_ns, "began_ns");
    const LocalTime ended = foreign.checked_time(ended_ns, "ended_ns");
    const Origin ready = node->events.unpack(after, foreign.start_origin());
    node->events.pack(foreign.report_op(kind, ready, worker, began, ended), done);
  };
  return running<Sends::never>(node, report_op, done);
}

lastin_status lastin_send(lastin_node* node, const lastin_event* after, lastin_record* record) {
  const auto send = [&](ForeignNode& foreign) {
    required(record, "record");
    foreign.send(node->events.unpack(after, foreign.start_origin()));
    foreign.piggyback().collect(record);
  };
  return running(node, send, record);
}

lastin_status lastin_receive(lastin_node* node, const void* bytes, size_t size, int64_t received_ns,
                             lastin_event* event) {
  const auto receive = [&](ForeignNode& foreign) {
    required(event, "event");
    node->events.pack(foreign.receive(record_at(bytes, size), received_at(foreign, received_ns)),
                      event);
  };
  return running(node, receive, event);
}

lastin_status lastin_define_barrier(lastin_node* node, const char* name, const uint32_t* parents,
                                    uint32_t arrivals, uint64_t first_generation,
                                    lastin_barrier** barrier) {
  const auto define = [&](ForeignNode& foreign) {
    check_name(required(name, "name"), "a barrier");
    required(barrier, "barrier");
    const BarrierId id = barrier_id(name);
    ForeignBarrier& state = foreign.barrier(id);
    state.define(name, required(parents, "parents"), arrivals, Generation{first_generation});
    *barrier = &node->barriers.try_emplace(id, lastin_barrier{node, &state}).first->second;
  };
  return defining(node, define, barrier);
}

lastin_status lastin_arrive(lastin_barrier* barrier, uint64_t generation, const lastin_event* after,
                            uint64_t precondition) {
  return running(node_of(barrier), [&](ForeignNode& foreign) {
    barrier->state->arrive(Generation{generation},
                           barrier->node->events.unpack(after, foreign.start_origin()),
                           EventId{precondition});
  });
}

lastin_status lastin_combine(lastin_barrier* barrier, const void* bytes, size_t size,
                             int64_t received_ns) {
  return running(node_of(barrier), [&](ForeignNode& foreign) {
    barrier->state->combine(record_at(bytes, size), received_at(foreign, received_ns));
  });
}

lastin_status lastin_pass_up(lastin_barrier* barrier, uint64_t generation, lastin_record* record) {
  const auto pass_up = [&](ForeignNode& foreign) {
    required(record, "record");
    barrier->state->pass_up(Generation{generation});
    foreign.piggyback().collect(record);
  };
  return running(node_of(barrier), pass_up, record);
}

lastin_status lastin_trigger(lastin_barrier* barrier, uint64_t generation, lastin_record* record,
                             lastin_event* event) {
  const auto trigger = [&](ForeignNode& foreign) {
    barrier->node->events.pack(barrier->state->trigger(Generation{generation}), event);
    foreign.piggyback().collect(record);
  };
  return running(node_of(barrier), trigger, record, event);
}

lastin_status lastin_pass_down(lastin_barrier* barrier, const void* bytes, size_t size,
                               int64_t received_ns, lastin_record* record, lastin_event* event) {
  const auto pass_down = [&](ForeignNode& foreign) {
    barrier->node->events.pack(
        barrier->state->pass_down(record_at(bytes, size), received_at(foreign, received_ns)),
        event);
    foreign.piggyback().collect(record);
  };
  return running(node_of(barrier), pass_down, record, event);
}

lastin_status lastin_get_winner(lastin_barrier* barrier, uint64_t generation,
                                lastin_winner* winner) {
  const auto get = [&](ForeignNode& /*foreign*/) {
    const BarrierOutcome outcome = barrier->state->outcome(Generation{generation});
    const Completer& waited = outcome.waited_on;
    *required(winner, "winner") = {.op_id = raw(waited.arrival.op),
                                   .precondition = raw(waited.precondition),
                                   .ready_ns = waited.ready_ns,
                                   .node = raw(waited.arrival.node),
                                   .ready_last_count = 1,
                                   .ready_last = {raw(outcome.ready_last.node)},
                                   .more_ties = outcome.more_ties ? 1U : 0U};
    for (const NodeId tie : std::span(outcome.ties).first(outcome.tie_count)) {
      winner->ready_last[winner->ready_last_count++] = raw(tie);
    }
  };
  return running(node_of(barrier), get, winner);
}
