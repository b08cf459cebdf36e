/* Polls 900 files after argv[1] ms awake, and is then stopped. Prints how many polls were cut. */
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  static struct pollfd files[900];
  int ends[2], go[2], cut = 0, n = 0;
  double awake = atof(argv[1]) / 1e3;
  const pid_t rank = getpid();
  pipe(ends);
  for (int i = 0; i < 900; ++i) files[i] = (struct pollfd){ends[0], POLLIN};
  MPI_Init(&argc, &argv);
  pipe(go);
  if (fork() == 0) {
    char c;
    close(go[1]);
    while (read(go[0], &c, 1) == 1)
      for (int i = 0; i < 12; ++i) {
        usleep(150);
        kill(rank, SIGSTOP);
        usleep(30);
        kill(rank, SIGCONT);
      }
    _exit(0);
  }
  for (int step = 0; step < 300; ++step) {
    const double end = MPI_Wtime() + (step % 10 == 9 ? 0.2 : 0);
    while (MPI_Wtime() < end) {
      for (double e = MPI_Wtime() + awake * (1 + drand48() / 2); MPI_Wtime() < e;)
        ;
      write(go[1], "", 1);
      ++n;
      for (int i = 0; i < 4; ++i) cut += poll(files, 900, 1) < 0;
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  close(go[1]);
  wait(NULL);
  printf("awake %s ms: %d cut in %d rounds\n", argv[1], cut, n);
  return MPI_Finalize();
}
