// Reads its options as srun does. Prints what it would export, LD_PRELOAD, and its last argument.
#include <getopt.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  const struct option options[] = {{"export", required_argument, NULL, 'x'}, {NULL, 0, NULL, 0}};
  const char* exported = getenv("SLURM_EXPORT_ENV");
  while (getopt_long(argc, argv, "+", options, NULL) == 'x') exported = optarg;
  printf("%s %s %s\n", exported, getenv("LD_PRELOAD"), argv[argc - 1]);
}
