/* A ring of ranks, one of which slows its own host's eth0 for some steps. It is only for hosts that
 * are network namespaces. Rank 0 prints each step's length in nanoseconds.
 *
 *     slow_link CALLS BYTES STEPS FAULT RANK FIRST LAST
 *
 * CALLS is sendrecv, waitall or send. FAULT is rate, queue, or one that is no slow link: large,
 * late, none, or with waitall unpacks, which receives into a strided type.
 */
#include <arpa/inet.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kMostBytes = 16 << 20 };
static char out[kMostBytes], in[2][kMostBytes];
static atomic_int flooding;
static MPI_Datatype strided;
static int unpacks;

/* The socket's buffer stands in the interface's queue, which adds latency with no need of netem. */
static void* flood(void* unused) {
  const int buffer_bytes = 100000;
  const int end = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in hub = {AF_INET, htons(9), {inet_addr("10.9.0.254")}};
  setsockopt(end, SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
  while (flooding) sendto(end, out, 1400, 0, (const struct sockaddr*)&hub, sizeof hub);
  close(end);
  return unused;
}

static void shell(const char* command) {
  if (system(command) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
}

static void work(double seconds) {
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) {
  }
}

static void exchange(const char* calls, int bytes, double late_s, int back, int on) {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Request requests[4];
  if (strcmp(calls, "sendrecv") == 0) {
    work(late_s);
    MPI_Sendrecv(out, bytes, MPI_BYTE, on, 0, in[0], kMostBytes, MPI_BYTE, back, 0, world,
                 MPI_STATUS_IGNORE);
    return;
  }
  MPI_Irecv(in[0], unpacks ? 1 : kMostBytes, unpacks ? strided : MPI_BYTE, back, 0, world,
            &requests[0]);
  if (strcmp(calls, "send") == 0) {
    work(late_s);
    MPI_Send(out, bytes, MPI_BYTE, on, 0, world);
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    return;
  }
  MPI_Irecv(in[1], unpacks ? 1 : kMostBytes, unpacks ? strided : MPI_BYTE, on, 1, world,
            &requests[1]);
  MPI_Isend(out, bytes, MPI_BYTE, on, 0, world, &requests[2]);
  MPI_Isend(out, bytes, MPI_BYTE, back, 1, world, &requests[3]);
  work(late_s);
  MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}

int main(int argc, char** argv) {
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int bytes = atoi(argv[2]), steps = atoi(argv[3]);
  const char* fault = rank == atoi(argv[5]) ? argv[4] : "none";
  const int first = atoi(argv[6]), last = atoi(argv[7]);
  const int rate = strcmp(fault, "rate") == 0, queue = strcmp(fault, "queue") == 0;
  pthread_t flooder;
  unsetenv("LD_PRELOAD");
  srand48(rank);
  MPI_Type_vector(bytes, 1, kMostBytes / bytes, MPI_BYTE, &strided);
  MPI_Type_commit(&strided);
  for (int step = 1; step <= steps; ++step) {
    const double began = MPI_Wtime();
    const int faulty = first <= step && step <= last;
    unpacks = faulty && strcmp(fault, "unpacks") == 0;
    if (step == first && rate)
      shell("tc qdisc add dev eth0 root tbf rate 50mbit burst 2kb latency 500ms");
    if (step == first && queue) {
      shell("tc qdisc add dev eth0 root tbf rate 200mbit burst 16kb latency 500ms");
      flooding = 1;
      pthread_create(&flooder, NULL, flood, NULL);
    }
    work(0.005 + 0.0003 * drand48());
    exchange(argv[1], faulty && strcmp(fault, "large") == 0 ? kMostBytes : bytes,
             faulty && strcmp(fault, "late") == 0 ? 0.01 : 0, (rank + ranks - 1) % ranks,
             (rank + 1) % ranks);
    MPI_Barrier(MPI_COMM_WORLD);
    if (step == last && queue) {
      flooding = 0;
      pthread_join(flooder, NULL);
    }
    if (step == last && (rate || queue)) shell("tc qdisc del dev eth0 root");
    if (rank == 0) printf("%.0f\n", 1e9 * (MPI_Wtime() - began));
  }
  MPI_Finalize();
}
