/* as_found CASE: programs that rely on their process being as they left it. Status 0 if it was. */
#include <alloca.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#ifdef THREAD_LOCAL_BYTES
__thread char scratch[THREAD_LOCAL_BYTES];
#endif

static volatile int wrong, stop;

static void nothing(void) {}

static void work(double seconds, void (*meanwhile)(void)) {
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) meanwhile();
}

/* Overdue ops, and then long ones that are on time. */
static void steps(void (*meanwhile)(void)) {
  for (int step = 0; step < 8; ++step) {
    work(step < 2 ? 0.001 : 0.02 + 0.03 * (step % 3 == 0), meanwhile);
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

static int kept_output;
static void redirect(void) {
  for (int file = 0; file <= 2 && !wrong; ++file) {
    close(file);
    wrong = dup(kept_output) != file;
  }
}

static void count_signal(int number) { ++wrong; }
static void borrow_signal(void) {
  wrong += signal(SIGURG, count_signal) != SIG_DFL;
  work(0.005, nothing);
  signal(SIGURG, SIG_DFL);
  work(0.004, nothing);
}

static void* work_at_stacks_end(void* ready) {
  pthread_attr_t own;
  void* lowest;
  size_t size;
  pthread_getattr_np(pthread_self(), &own);
  pthread_attr_getstack(&own, &lowest, &size);
  volatile char* const deepest = alloca((char*)&own - (char*)lowest - 1024);
  *deepest = 0;
  for (*(volatile int*)ready = 1; !stop;) ++*deepest;
  return NULL;
}

static pthread_t start_deep_thread(void) {
  static volatile int ready;
  pthread_attr_t small;
  pthread_t thread;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 256 << 10);
  pthread_create(&thread, &small, work_at_stacks_end, (void*)&ready);
  while (!ready) usleep(100);
  return thread;
}

/* Any signal that the sampler sends has had time to come. */
static void sleep_through_outside_signal(void) {
  const pid_t rank = getpid();
  if (fork() == 0) {
    for (int i = 0; i < 10; ++i) usleep(i == 0 ? 500000 : 10000), kill(rank, SIGURG);
    _exit(0);
  }
  wrong += poll(NULL, 0, 800) != 0;
}

static void use_much_stack(int number) {
  volatile char buffer[20 << 20];
  for (int i = sizeof buffer - 1; i >= 0; i -= 512) buffer[i] = 1;
}

static sigjmp_buf awake;
static void wake(int number) { siglongjmp(awake, 1); }
__attribute__((noinline)) static void work_after_jump(void) {
  for (const double end = MPI_Wtime() + 0.1; MPI_Wtime() < end;) {
    for (volatile int i = 0; i < 10000; ++i) continue;
  }
}
static void jump_out_of_sleeps(void) {
  signal(SIGALRM, wake);
  for (volatile int step = 0; step < 60; ++step) {
    if (sigsetjmp(awake, 1) == 0) {
      setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1000}}, NULL);
      for (;;) pause();
    }
    if (step >= 20 && step % 10 == 0) work_after_jump();
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

static void give_up_locking_memory(void) {
  struct __user_cap_header_struct own = {_LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2];
  syscall(SYS_capget, &own, sets);
  sets[0].effective &= ~CAP_TO_MASK(CAP_IPC_LOCK);
  syscall(SYS_capset, &own, sets);
}

static long mapped_kb(const char* name) {
  FILE* const maps = fopen("/proc/self/maps", "r");
  unsigned long from, to, bytes = 0;
  for (char line[1024]; fgets(line, sizeof line, maps);) {
    if (strstr(line, name) && sscanf(line, "%lx-%lx", &from, &to) == 2) bytes += to - from;
  }
  return bytes >> 10;
}

static int count_open_files(void) {
  int count = 0;
  for (int file = 0; file < 1024; ++file) count += fcntl(file, F_GETFD) >= 0;
  return count;
}

static void* idle(void* unused) { return pause(), NULL; }

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  pthread_t deep = 0;
  if (argc > 9) {
#pragma omp parallel
    nothing();
  }
  if (IS("early_deep_thread")) deep = start_deep_thread();
  if (IS("locked") || IS("locked_and_deaf")) give_up_locking_memory();
  if (IS("locked_and_deaf")) signal(SIGURG, SIG_IGN);
  MPI_Init(&argc, &argv);
  if (IS("deep_thread")) deep = start_deep_thread();
  if (IS("deep_handler")) {
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = use_much_stack, .sa_flags = SA_ONSTACK},
              0);
    raise(SIGUSR1);
  }
  kept_output = dup(1);
  const int files_before = count_open_files();
  for (int i = 0; IS("many_threads") && i < 64; ++i) pthread_create(&(pthread_t){0}, 0, idle, 0);
  const int jumps = IS("jump") || IS("locked_and_deaf");
  if (jumps) jump_out_of_sleeps();
  if (!jumps) steps(IS("redirect") ? redirect : IS("own_handler") ? borrow_signal : nothing);
  if (IS("many_threads")) printf("%d", count_open_files() - files_before);
  if (IS("outside_signal")) sleep_through_outside_signal();
  if (IS("mapped") || IS("locked")) printf("%ld\n", mapped_kb(IS("locked") ? "perf_event" : ""));
  stop = 1;
  if (deep) pthread_join(deep, NULL);
  MPI_Finalize();
  return wrong != 0;
}
