/* On two ranks. Rank 0 ignores all statuses, and prints what each way of receiving makes of a
 * message that is too long, with a wildcard on it, beside it or elsewhere. With an argument it only
 * makes one MPI_Waitall under the default handler, which may end the job. */
#include <mpi.h>
#include <stdio.h>

enum { kWait, kWaitall, kWaitany, kWaitsome, kTest, kTestall, kTestany, kTestsome, kCalls };
enum { kRequests = 3, kLong = 1, kNone = kRequests };

static int rank, handled, tag;

static void count_error(MPI_Comm* comm, int* code, ...) { ++handled; }

static void show(int result) {
  int kind = 0;
  MPI_Error_class(result, &kind);
  printf(" gives %d after %d errors", kind, handled);
}

static int complete(int call, MPI_Request* all) {
  int flag = 0;
  int index[kRequests];
  switch (call) {
    case kWait:
      return MPI_Wait(&all[kLong], MPI_STATUS_IGNORE);
    case kWaitall:
      return MPI_Waitall(kRequests, all, MPI_STATUSES_IGNORE);
    case kWaitany:
      return MPI_Waitany(2, &all[kLong], index, MPI_STATUS_IGNORE);
    case kWaitsome:
      return MPI_Waitsome(kRequests, all, &flag, index, MPI_STATUSES_IGNORE);
    case kTest:
      return MPI_Test(&all[kLong], &flag, MPI_STATUS_IGNORE);
    case kTestall:
      return MPI_Testall(kRequests, all, &flag, MPI_STATUSES_IGNORE);
    case kTestany:
      return MPI_Testany(2, &all[kLong], index, &flag, MPI_STATUS_IGNORE);
    default:
      return MPI_Testsome(kRequests, all, &flag, index, MPI_STATUSES_IGNORE);
  }
}

/* The last, empty message comes after the others, so all requests are complete before the call. */
static void receive_three(int call, int persistent, int wildcard) {
  static int data[kRequests][8];
  MPI_Request all[kRequests];
  tag += kRequests + 1;
  for (int i = 0; i < kRequests && rank == 0; ++i) {
    (persistent ? MPI_Recv_init : MPI_Irecv)(
        data[i], 4, MPI_INT, i == wildcard ? MPI_ANY_SOURCE : 1, tag + i, MPI_COMM_WORLD, &all[i]);
    if (persistent) MPI_Start(&all[i]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i <= kRequests && rank == 1; ++i)
    MPI_Send(data, i == kLong ? 8 : i == kRequests ? 0 : 4, MPI_INT, 0, tag + i, MPI_COMM_WORLD);
  if (rank == 1) return;
  MPI_Recv(data, 0, MPI_INT, 1, tag + kRequests, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  printf("call %d, persistent %d, wildcard %d", call, persistent, wildcard);
  show(complete(call, all));
  for (int i = 0; i < kRequests; ++i) printf(all[i] == MPI_REQUEST_NULL ? ", null" : ", kept");
  printf("\n");
}

static void receive_at_once(int source) {
  int data[8] = {0};
  ++tag;
  for (int i = 0; i < 3 && rank == 1; ++i) MPI_Send(data, 8, MPI_INT, 0, tag, MPI_COMM_WORLD);
  if (rank == 1) return;
  show(MPI_Probe(source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  show(MPI_Recv(data, 4, MPI_INT, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  show(MPI_Sendrecv(&tag, 1, MPI_INT, MPI_PROC_NULL, 0, data, 4, MPI_INT, source, tag,
                    MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  show(MPI_Sendrecv_replace(data, 4, MPI_INT, MPI_PROC_NULL, 0, source, tag, MPI_COMM_WORLD,
                            MPI_STATUS_IGNORE));
  printf("\n");
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argc > 1) {
    receive_three(kWaitall, 1, 0);
  } else {
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(count_error, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
    for (int wildcard = 0; wildcard <= kNone; ++wildcard) {
      for (int way = 0; way < 2 * kCalls; ++way) receive_three(way / 2, way % 2, wildcard);
    }
    tag += kRequests;
    receive_at_once(1);
    receive_at_once(MPI_ANY_SOURCE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
