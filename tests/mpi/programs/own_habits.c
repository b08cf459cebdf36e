/* own_habits CASE: programs that cancel threads, or have their own ideas of signal stacks. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

static void work(double seconds) {
  for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) continue;
}

static volatile int calls;

/* The request to end is pending all along, and no call of its own acts on that. */
static void* call_while_cancelled(void* unused) {
  int state;
  pthread_cancel(pthread_self());
  for (; calls < 20; ++calls) {
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state);
    usleep(calls == 15 ? 20000 : 2000);
    pthread_setcancelstate(state, &state);
    MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
  }
  return NULL;
}

static void use_much_stack(int number) {
  volatile char buffer[3 << 20];
  for (int i = sizeof buffer - 1; i >= 0; i -= 512) buffer[i] = 1;
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  static char room[2048];
  const stack_t small = {room, 0, sizeof room};
  const struct sigaction deep = {.sa_handler = use_much_stack, .sa_flags = SA_ONSTACK};
  pthread_t thread;
  int level;
  if (IS("small_stack_early")) sigaltstack(&small, NULL);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  if (IS("small_stack")) sigaltstack(&small, NULL);
  if (IS("deep_handler")) sigaction(SIGUSR1, &deep, NULL), raise(SIGUSR1);
  if (IS("cancel")) {
    pthread_create(&thread, NULL, call_while_cancelled, NULL);
    pthread_join(thread, NULL);
    if (calls != 20) return 1;
  }
  for (int i = 0; i < 30; ++i) {
    work(i % 10 == 0 ? 0.05 : 0.001);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
