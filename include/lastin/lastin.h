/* Profiles another task runtime. It reports its ops, and carries lastin's records in its own
 * messages and its own barrier tree. docs/c-api.md is the guide.
 *
 * A node is a process. Every call may be made from any thread, and only lastin_open, lastin_start
 * and lastin_close wait for another node. A call that fails returns a status, leaves a message for
 * lastin_error() and empties its outputs, so a runtime may carry on regardless. Only a record is
 * not empty after LASTIN_FAILED: it gives its receiver that status too. With a null node or
 * barrier, or with profiling off, calls succeed and do nothing, and records are empty.
 *
 * Functions may be added. These signatures and struct layouts do not change. */
#ifndef LASTIN_LASTIN_H
#define LASTIN_LASTIN_H

/* NOLINTBEGIN(modernize-*) */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef enum lastin_status {
  LASTIN_OK = 0,
  LASTIN_INVALID = 1, /* The call was wrong, and changed nothing. */
  LASTIN_FAILED = 2   /* Profiling is over, say because a node is dead. Saved records stay. */
} lastin_status;

/* One line on this thread's latest failed call. Valid until its next one. */
const char* lastin_error(void);

/* ---- Nodes ---- */

typedef struct lastin_node lastin_node;

/* Joins the run that `lastin run`, srun or mpirun started. A process does this once. */
lastin_status lastin_open(lastin_node** node);
/* For a null node these give 0, 1 and 0. */
uint32_t lastin_node_index(const lastin_node* node);
uint32_t lastin_node_count(const lastin_node* node);
uint64_t lastin_run_id(const lastin_node* node);
/* Returns once every node has called it. Before that, only ops and barriers can be defined. */
lastin_status lastin_start(lastin_node* node);
/* Waits for every node to call it and for the records to be handed over, then frees the node with
 * its ops and barriers, whatever the status. No other call may be under way. A `failure` that is
 * not null says why the program gives up, and ends profiling on all nodes without waiting for
 * them. In a forked child it does nothing, and no other call is allowed there. */
lastin_status lastin_close(lastin_node* node, const char* failure);

/* The clock of all times here: CLOCK_MONOTONIC_RAW. */
int64_t lastin_now_ns(void);

/* ---- Ops and events ---- */

/* Something that has happened on this node, and why: an op's end, a message or a trigger. Copy it
 * freely within the process; there is nothing to free. All zeros, or a null pointer, is the run's
 * start. A call's input and output may be the same event. */
typedef struct lastin_event {
  uint64_t opaque[64];
} lastin_event;

/* For an op with several preconditions: leaves the later of the two in `into`. */
void lastin_merge(lastin_event* into, const lastin_event* other);

/* A kind of op. Runs that share a name, on any node, share a typical duration. */
typedef struct lastin_op lastin_op;

/* Names are 1 to 255 bytes. `file` may be null. */
lastin_status lastin_define_op(lastin_node* node, const char* name, const char* file, int line,
                               lastin_op** op);

#define LASTIN_MAX_WORKERS 4096u
#define LASTIN_NO_WORKER 0xffffffffu

/* For a runtime whose workers share a queue: `worker` begins a run of `op` now. With this, a slow
 * op that keeps one worker to itself is the cause of the others' queueing, even before it has
 * ended. */
lastin_status lastin_begin_op(lastin_node* node, lastin_op* op, uint32_t worker);

/* Reports a run of `op` that was released by `after`, and gives its end as `done`, which may be
 * null. `worker` numbers the thread that ran it, so that an op which queued is put down to the one
 * before it there. Report each worker's ops in order, and leave waiting out of them. */
lastin_status lastin_report_op(lastin_node* node, lastin_op* op, const lastin_event* after,
                               uint32_t worker, int64_t began_ns, int64_t ended_ns,
                               lastin_event* done);

/* ---- Records, for the runtime's own messages ---- */

#define LASTIN_MAX_RECORD_BYTES 636u

/* Send the first `size` bytes, unchanged and once. Make a record just before sending it. One that
 * comes changed or cut short ends the profiling, with LASTIN_FAILED. */
typedef struct lastin_record {
  uint32_t size;
  unsigned char bytes[LASTIN_MAX_RECORD_BYTES];
} lastin_record;

/* A `received_ns` is when the message reached this node, not when somebody got round to reading
 * it. If that is not known pass this, and the message is taken to have come without delay. */
#define LASTIN_TIME_UNKNOWN 0

/* The record for a message that `after` released. */
lastin_status lastin_send(lastin_node* node, const lastin_event* after, lastin_record* record);
/* The event of that message's coming. */
lastin_status lastin_receive(lastin_node* node, const void* bytes, size_t size, int64_t received_ns,
                             lastin_event* event);

/* ---- Barriers ---- */

typedef struct lastin_barrier lastin_barrier;

#define LASTIN_NO_NODE 0xffffffffu

/* `parents` has an entry for each node of the run: its parent in the runtime's tree, itself for the
 * root, or LASTIN_NO_NODE if it takes no part. All nodes give the same name, `parents` and
 * `first_generation`. `arrivals` is how many this node makes in each generation, and may be 0 if it
 * has children or takes no part. Barriers defined before lastin_start know their clocks from their
 * first generation. */
lastin_status lastin_define_barrier(lastin_node* node, const char* name, const uint32_t* parents,
                                    uint32_t arrivals, uint64_t first_generation,
                                    lastin_barrier** barrier);

/* One of this node's arrivals, which `after` released. `precondition` is the runtime's own number
 * for that event, or 0; it is only shown. Up to 65,536 generations may be open. */
lastin_status lastin_arrive(lastin_barrier* barrier, uint64_t generation, const lastin_event* after,
                            uint64_t precondition);
/* Takes in a child's record. */
lastin_status lastin_combine(lastin_barrier* barrier, const void* bytes, size_t size,
                             int64_t received_ns);
/* Below the root, once all its arrivals and children are in: the record for the parent. */
lastin_status lastin_pass_up(lastin_barrier* barrier, uint64_t generation, lastin_record* record);
/* At the root instead, for each generation in order: the record for all nodes that it tells, and
 * the event for whatever waits here. Either may be null. */
lastin_status lastin_trigger(lastin_barrier* barrier, uint64_t generation, lastin_record* record,
                             lastin_event* event);
/* On every other member, and any node that listens, for each generation in order: takes in the
 * trigger's record, and gives the same two as lastin_trigger. */
lastin_status lastin_pass_down(lastin_barrier* barrier, const void* bytes, size_t size,
                               int64_t received_ns, lastin_record* record, lastin_event* event);

/* Who was last. Every node reads the same. */
typedef struct lastin_winner {
  /* The arrival that the tree waited on. `ready_ns` is on its node's clock, since the start. */
  uint64_t op_id;
  uint64_t precondition;
  int64_t ready_ns;
  uint32_t node;
  /* The nodes that may have been ready last, the best estimate first. None with profiling off. */
  uint32_t ready_last_count;
  uint32_t ready_last[4];
  uint32_t more_ties; /* Not 0 if the saved record lists more. */
  uint32_t reserved;
} lastin_winner;

/* For one of the last 16,384 generations that triggered here. */
lastin_status lastin_get_winner(lastin_barrier* barrier, uint64_t generation,
                                lastin_winner* winner);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
