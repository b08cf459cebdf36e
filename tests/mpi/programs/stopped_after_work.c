/* Prints how many of its waits returned early. It is stopped in each that follows long work. */
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kFiles = 900 }; /* So many that a tick often finds it in the kernel. */

static void stop_when_asked(pid_t rank, int requests) {
  for (char request; read(requests, &request, 1) == 1;) {
    for (int i = 0; i < 12; ++i) {
      usleep(150);
      kill(rank, SIGSTOP);
      usleep(30);
      kill(rank, SIGCONT);
    }
  }
}

int main(int argc, char** argv) {
  static struct pollfd files[kFiles];
  int silent[2], requests[2], cut = 0;
  const pid_t rank = getpid();
  pipe(silent);
  for (int i = 0; i < kFiles; ++i) files[i] = (struct pollfd){silent[0], POLLIN};
  MPI_Init(&argc, &argv);
  pipe(requests);
  if (fork() == 0) {
    close(requests[1]);
    stop_when_asked(rank, requests[0]);
    _exit(0);
  }
  for (int step = 0; step < 300; ++step) {
    const double end_s = MPI_Wtime() + (step % 10 == 9 ? 0.2 : 0);
    while (MPI_Wtime() < end_s) {
      for (const double until_s = MPI_Wtime() + 0.04 + 0.02 * drand48(); MPI_Wtime() < until_s;)
        continue;
      write(requests[1], "", 1);
      /* The kernel restarts these two in different ways. */
      for (int i = 0; i < 2; ++i) {
        cut += poll(files, kFiles, 1) < 0;
        cut += ppoll(files, kFiles, &(struct timespec){0, 1000000}, NULL) < 0;
      }
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  close(requests[1]);
  wait(NULL);
  printf("%d", cut);
  return MPI_Finalize();
}
