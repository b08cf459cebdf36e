/* own_habits CASE: programs with their own ideas of threads, stacks and the loader. */
#include <link.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <ucontext.h>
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

static void steps(void) {
  for (int i = 0; i < 30; ++i) {
    work(i % 10 == 0 ? 0.05 : 0.001);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

static ucontext_t outside, coroutine;
/* Like the first frame of some coroutine libraries, it returns to no code. */
static void task(void) {
  ((void* volatile*)__builtin_frame_address(0))[1] = (void*)0xdeaddeaddead;
  steps();
  setcontext(&outside);
}

static sem_t locked, may_unlock;
static int hold(struct dl_phdr_info* object, size_t size, void* unused) {
  sem_post(&locked);
  sem_wait(&may_unlock);
  return 1;
}
static void* hold_loaders_lock(void* unused) { return dl_iterate_phdr(hold, NULL), NULL; }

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
  if (IS("coroutine")) {
    static char stack[1 << 20];
    getcontext(&coroutine);
    coroutine.uc_stack = (stack_t){stack, 0, sizeof stack};
    makecontext(&coroutine, task, 0);
    swapcontext(&outside, &coroutine);
  } else if (IS("loaders_lock")) {
    sem_init(&locked, 0, 0), sem_init(&may_unlock, 0, 0);
    pthread_create(&thread, NULL, hold_loaders_lock, NULL);
    sem_wait(&locked);
    steps();
    sem_post(&may_unlock);
    pthread_join(thread, NULL);
  } else {
    steps();
  }
  return MPI_Finalize();
}
