/* Prints how many of its polls returned early, while a child keeps stopping and continuing it.
 * With an argument that has no pauses, so that a tick often finds a poll about to be restarted. */
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static struct pollfd files[900]; /* So many that a tick often finds it in the kernel. */
  int ends[2], cut = 0;
  const int pauses = argc == 1;
  const pid_t rank = getpid();
  pipe(ends);
  for (int i = 0; i < 900; ++i) files[i] = (struct pollfd){ends[0], POLLIN};
  MPI_Init(&argc, &argv);
  volatile int* const over = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0);
  if (fork() == 0) {
    while (!*over && kill(rank, SIGSTOP) == 0) {
      if (pauses) usleep(100);
      kill(rank, SIGCONT);
      if (pauses) usleep(900);
    }
    _exit(0);
  }
  for (int step = 0; step < 200 && cut == 0; ++step) {
    const double end = MPI_Wtime() + (step % 10 == 9 ? 0.2 : 0);
    while (MPI_Wtime() < end) cut += poll(files, pauses ? 900 : 0, 1) < 0;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  *over = 1;
  wait(NULL);
  printf("%d", cut);
  return MPI_Finalize();
}
