/* Scenarios of delays.c for the less travelled rules of requests and communicators. */

/* Makes sure that no rank sends before all have cancelled. */
static void fence(void) {
  MPI_Barrier(half);
  MPI_Barrier(bridge);
}

static void pass_on(void) {
  settle();
  MPI_Send(&value, 1, MPI_DOUBLE, after, 1, MPI_COMM_WORLD);
}

/* A receive that is cancelled takes no message, whether it is then waited for or only freed. */
static void cancelled(void) {
  MPI_Request request;
  MPI_Irecv(&other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, &request);
  MPI_Cancel(&request);
  if (step % 2 == 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (step % 2 == 1) MPI_Request_free(&request);
  fence();
  blocking();
}

/* The receive behind a cancelled one gets the message. */
static void cancelled_first(void) {
  MPI_Request requests[2];
  double unused;
  MPI_Irecv(&unused, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, &requests[0]);
  MPI_Irecv(&other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, &requests[1]);
  MPI_Cancel(&requests[0]);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
  fence();
  physics();
  MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
  pass_on();
}

/* Asks after two requests in turn. One is complete from the start, and says so each time. */
static void get_status(void) {
  MPI_Request requests[2];
  MPI_Irecv(NULL, 0, MPI_INT, rank, 2, MPI_COMM_WORLD, &requests[0]);
  MPI_Send(NULL, 0, MPI_INT, rank, 2, MPI_COMM_WORLD);
  MPI_Irecv(&other, 1, MPI_DOUBLE, before, 1, MPI_COMM_WORLD, &requests[1]);
  physics();
  for (int flag = 0; !flag;) {
    for (int i = 0; i < 2; ++i) MPI_Request_get_status(requests[i], &flag, &(MPI_Status){0});
  }
  pass_on();
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

/* A test of a persistent request that is not active succeeds, and completes nothing. */
static void inactive(void) {
  static MPI_Request idle, in;
  if (step == 0) {
    MPI_Send_init(NULL, 0, MPI_INT, rank, 2, MPI_COMM_WORLD, &idle);
    MPI_Recv_init(&other, 1, MPI_DOUBLE, (rank + size - 1) % size, 1, MPI_COMM_WORLD, &in);
  }
  if (hop > 0) MPI_Start(&in);
  physics();
  for (int flag = 0; !flag;) {
    MPI_Test(&idle, &flag, MPI_STATUS_IGNORE);
    MPI_Test(&in, &flag, MPI_STATUS_IGNORE);
  }
  pass_on();
}

/* The slow rank looks at a stream of messages between two pieces of work. The next one is never
 * far off, so it does not make up for the delay by polling, unless the machine stalls the sender.
 */
static void busy_polls(void) {
  enum { kMessages = 200, kApartNs = 40000 };
  int taken = 0;
  if (hop == 1) {
    for (int i = 0; i < kMessages; ++i) {
      for (const long long began = end_lap(); now_ns() - began < kApartNs;) continue;
      end_lap_of(kApartNs, 0);
      MPI_Send(NULL, 0, MPI_INT, slow, 4, MPI_COMM_WORLD);
    }
  }
  physics();
  long long polling_ns = now_ns();
  for (int failures = 0, flag = 0; hop == 0 && taken < kMessages; failures += !flag) {
    MPI_Iprobe(after, 4, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    if (!flag) continue;
    if (now_ns() - polling_ns > 5 * kApartNs) made_up = 1;
    MPI_Recv(NULL, 0, MPI_INT, after, 4, MPI_COMM_WORLD, MPI_STATUS_IGNORE), ++taken;
    polling_ns = now_ns();
    if (failures > 200) break;
  }
  if (hop == 0) nap(kMessages * kApartNs / 1000 + 1000, 0);
  for (; hop == 0 && taken < kMessages; ++taken) {
    MPI_Recv(NULL, 0, MPI_INT, after, 4, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

/* More small messages than a library queues. Their receives are posted too late to be why. */
static void full_queue(void) {
  enum { kMessages = 1500 };
  if (hop == 1) settle();
  for (int i = 0; hop == 1 && i < kMessages; ++i) {
    MPI_Send(NULL, 0, MPI_INT, slow, 4, MPI_COMM_WORLD);
  }
  if (hop == 0) physics();
  MPI_Barrier(half);
  MPI_Barrier(bridge);
  for (int i = 0; hop == 0 && i < kMessages; ++i) {
    MPI_Recv(NULL, 0, MPI_INT, after, 4, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (hop == 1) nap(1000, 0);
}

static void replace(void) {
  physics();
  MPI_Sendrecv_replace(&other, 1, MPI_DOUBLE, after, 1, hop > 0 ? MPI_ANY_SOURCE : MPI_PROC_NULL,
                       MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (hop == 1) nap(300, 0);
}

/* The root is named in three ways. Even and odd ranks are the two groups. */
static void inter_root(void) {
  physics();
  const int root = hop == 0 ? MPI_ROOT : hop % 2 == 0 ? MPI_PROC_NULL : slow / 2;
  MPI_Bcast(&other, 1, MPI_DOUBLE, root, bridge);
  if (hop % 2 == 1) nap(300, 0);
}

static void started_dup(void) {
  MPI_Comm copy;
  MPI_Request request;
  physics();
  MPI_Comm_idup(pairs, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (hop > 0) nap(300, 0);
  MPI_Comm_free(&copy);
}

/* A receive fails in the wait that also completes a collective, whose handle is then used again. */
static void failed_wait(void) {
  if (step == 0) {
    MPI_Request requests[2];
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(pairs, MPI_ERRORS_RETURN);
    MPI_Iallreduce(&value, &other, 1, MPI_DOUBLE, MPI_SUM, pairs, &requests[0]);
    for (int i = 0; i < 100; ++i) MPI_Barrier(pairs); /* Lets it finish first. */
    MPI_Irecv(large_in, 1, MPI_DOUBLE, rank ^ 1, 3, MPI_COMM_WORLD, &requests[1]);
    MPI_Send(large_out, 2, MPI_DOUBLE, rank ^ 1, 3, MPI_COMM_WORLD);
    if (MPI_Waitall(2, requests, MPI_STATUSES_IGNORE) == MPI_SUCCESS) abort();
  }
  started_collective();
}

/* MPICH 4.0 leaves this call's status unset, so whom its wildcard matched cannot be known. */
static void unknown_source(void) {
#if MPI_VERSION >= 4
  MPI_Request request;
  MPI_Isendrecv(&value, 1, MPI_DOUBLE, (rank + 1) % size, 5, &other, 1, MPI_DOUBLE,
                (rank + size - 1) % size, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
#endif
  blocking();
}
