/* matching CASE: calls that two ranks make in different orders, or at different times. Messages fix
 * who is last. */
#include <mpi.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

#if MPI_VERSION < 4
#include <mpi-ext.h>
#define MPI_Barrier_init MPIX_Barrier_init
#endif

enum { kRounds = 40 };
static int rank;

static void tell(MPI_Comm comm, int peer) { MPI_Send(NULL, 0, MPI_INT, peer, 0, comm); }
static void hear(MPI_Comm comm, int peer) {
  MPI_Recv(NULL, 0, MPI_INT, peer, 0, comm, MPI_STATUS_IGNORE);
  usleep(200);
}

/* Each rank starts its own first, so is last at the other's. Then rank 0 is last at a barrier. */
static void crossed_starts(void) {
  MPI_Request requests[3];
  for (int i = 0; i < 2; ++i) MPI_Barrier_init(MPI_COMM_WORLD, MPI_INFO_NULL, &requests[i]);
  for (int round = 0; round < kRounds; ++round) {
    MPI_Start(&requests[rank]);
    tell(MPI_COMM_WORLD, !rank);
    hear(MPI_COMM_WORLD, !rank);
    if (rank == 0) hear(MPI_COMM_WORLD, 1);
    MPI_Start(&requests[!rank]);
    MPI_Ibarrier(MPI_COMM_WORLD, &requests[2]);
    if (rank == 1) tell(MPI_COMM_WORLD, 0);
    MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
  }
  MPI_Request_free(&requests[0]);
}

/* In each round on a new communicator, which is freed before its request. */
static void remade_starts(void) {
  for (int round = 0; round < kRounds; ++round) {
    MPI_Comm comm;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Barrier(comm);
    MPI_Barrier_init(comm, MPI_INFO_NULL, &request);
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    MPI_Comm_free(&comm);
  }
}

static struct Component {
  MPI_Comm own, leaders;
  int late;
} components[2];

static void* couple(void* component) {
  const struct Component* const self = component;
  MPI_Comm bridge;
  MPI_Request request;
  MPI_Intercomm_create(self->own, 0, self->leaders, !rank, self->late, &bridge);
  MPI_Comm_set_name(bridge, self->late == 0 ? "ocean" : "ice");
  if (rank == self->late) hear(bridge, 0);
  MPI_Ibarrier(bridge, &request);
  if (rank != self->late) tell(bridge, 0);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_free(&bridge);
  return NULL;
}

static void bridges_of_threads(void) {
  pthread_t threads[2];
  for (int i = 0; i < 2; ++i) {
    components[i].late = i;
    MPI_Comm_split(MPI_COMM_WORLD, rank, 0, &components[i].own);
    MPI_Comm_dup(MPI_COMM_WORLD, &components[i].leaders);
  }
  for (int round = 0; round < 5 * kRounds; ++round) {
    for (int i = 0; i < 2; ++i) pthread_create(&threads[i], NULL, couple, &components[i ^ rank]);
    for (int i = 0; i < 2; ++i) pthread_join(threads[i], NULL);
  }
}

/* Rank 1 first tries each sum with an operation that is refused. */
static void refused_calls(void) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int round = 0, sum = 0; round < kRounds; ++round) {
    if (rank == 1) MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_OP_NULL, MPI_COMM_WORLD);
    if (rank == 1) tell(MPI_COMM_WORLD, 0);
    if (rank == 0) hear(MPI_COMM_WORLD, 1);
    MPI_Request request;
    if (rank == round % 2) hear(MPI_COMM_WORLD, !rank);
    MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    if (rank != round % 2) tell(MPI_COMM_WORLD, !rank);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
}

static void* meet_after(void* delay_us) {
  usleep(*(int*)delay_us);
  MPI_Barrier(MPI_COMM_WORLD);
  return NULL;
}

static void* call_and_end(void* unused) {
  usleep(400000);
  MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  return NULL;
}

/* Each step is a new thread's. Rank 1 is late in step 30, before that thread's first call, and
   another of its threads comes and goes meanwhile. */
static void new_threads(void) {
  for (int step = 0; step < kRounds; ++step) {
    const int late = rank == 1 && step == 30;
    pthread_t thread, other;
    pthread_create(&thread, NULL, meet_after, &(int){late ? 500000 : 2000});
    if (late) pthread_create(&other, NULL, call_and_end, NULL), pthread_join(other, NULL);
    pthread_join(thread, NULL);
  }
}

/* Rank 0 names the first once the file "go" exists. */
static void names(void) {
  MPI_Comm late, renamed, reserved;
  MPI_Comm_dup(MPI_COMM_WORLD, &late);
  MPI_Barrier(MPI_COMM_WORLD);
  while (rank == 0 && access("go", F_OK) != 0) usleep(1000);
  MPI_Comm_set_name(late, "ocean");
  MPI_Barrier(late);
  MPI_Comm_dup(MPI_COMM_WORLD, &renamed);
  MPI_Comm_set_name(renamed, "setup");
  MPI_Barrier(renamed);
  MPI_Comm_set_name(renamed, "ice");
  MPI_Comm_dup(MPI_COMM_WORLD, &reserved);
  MPI_Comm_set_name(reserved, "(steps) of mine");
  MPI_Barrier(reserved);
}

/* Five ranks join {0,1} to {2}, and {0,3} to {4}. */
static void overlapping_sides(void) {
  for (int partner = 1; partner <= 3; partner += 2) {
    const int far = rank == partner + 1;
    MPI_Comm side, both;
    MPI_Comm_split(MPI_COMM_WORLD, far || rank == 0 || rank == partner ? far : MPI_UNDEFINED, 0,
                   &side);
    if (side == MPI_COMM_NULL) continue;
    MPI_Intercomm_create(side, 0, MPI_COMM_WORLD, far ? 0 : partner + 1, 0, &both);
    MPI_Comm_set_name(both, partner == 1 ? "ocean" : "ice");
    MPI_Barrier(both);
  }
}

static void through_a_port(void) {
  char port[MPI_MAX_PORT_NAME];
  MPI_Comm both, merged;
  if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port);
  MPI_Bcast(port, sizeof port, MPI_CHAR, 0, MPI_COMM_WORLD);
  (rank == 0 ? MPI_Comm_accept : MPI_Comm_connect)(port, MPI_INFO_NULL, 0, MPI_COMM_SELF, &both);
  MPI_Intercomm_merge(both, rank, &merged);
  MPI_Comm_set_name(both, "ocean");
  MPI_Comm_set_name(merged, "ice");
  MPI_Barrier(both);
  MPI_Barrier(merged);
  MPI_Comm_free(&merged);
  MPI_Comm_disconnect(&both);
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  int provided;
  const int threads = IS("bridges") || IS("new_threads") || IS("port");
  MPI_Init_thread(&argc, &argv, threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (IS("crossed_starts")) crossed_starts();
  if (IS("remade_starts")) remade_starts();
  if (IS("bridges")) bridges_of_threads();
  if (IS("new_threads")) new_threads();
  if (IS("refused")) refused_calls();
  if (IS("overlapping")) overlapping_sides();
  if (IS("port")) through_a_port();
  if (IS("names")) names();
  return MPI_Finalize();
}
