#include "job/launch/launcher_options.h"

#include <gtest/gtest.h>

#include <iterator>
#include <sstream>

namespace lastin {
namespace {

using Words = std::vector<std::string>;

Words words_of(const std::string& line) {
  std::istringstream words(line);
  return {std::istream_iterator<std::string>(words), {}};
}

Words amended(const std::string& line) {
  return keeping_variables(keeping_preload(words_of(line), "ours"), {{"OURS", ""}});
}

TEST(LauncherOptions, AProgramsOwnArgumentsStay) {
  for (const std::string launch :
       {"", "mpirun", "timeout 60 /opt/bin/mpirun.openmpi -n 2", "mpirun --oversubscribe",
        "srun -N2", "mpirun --mca btl self", "mpiexec -genv A=1", "mpiexec -genv A 1 -prepend-rank",
        "mpiexec -launcher ssh -l", "srun --ntasks=2", "mpirun -n 1 ocean : -n 1", "site-run"}) {
    for (const char* arguments :
         {"--envlist sst", "-envnone last", "-genvlist a b", "-x LD_PRELOAD=own",
          "-e LD_PRELOAD=own", "run --env LD_PRELOAD=own input", "-env LD_PRELOAD own",
          "-c LD_PRELOAD=own", "--export=LD_PRELOAD=own"}) {
      const std::string line = launch + " ./model " + arguments;
      EXPECT_EQ(amended(line), words_of(line));
    }
  }
}

TEST(LauncherOptions, ALaunchersOwnAreAmended) {
  for (const auto& [line, expected] : std::vector<std::pair<std::string, std::string>>{
           {"mpirun --map-by node -x LD_PRELOAD=t m",
            "mpirun --map-by node -x LD_PRELOAD=ours:t m"},
           {"mpirun a : -x LD_PRELOAD=t b", "mpirun a : -x LD_PRELOAD=ours:t b"},
           {"mpirun --mca mca_base_env_list LD_PRELOAD=t m",
            "mpirun --mca mca_base_env_list LD_PRELOAD=ours:t m"},
           {"mpiexec -wdir test -genv LD_PRELOAD t m",
            "mpiexec -wdir test -genv LD_PRELOAD t:ours m"},
           {"srun -p a --export=LD_PRELOAD=t m", "srun -p a --export=LD_PRELOAD=ours:t m"},
           {"site-run -e LD_PRELOAD=t /bin/sh", "site-run -e LD_PRELOAD=ours:t /bin/sh"},
           {"srun box exec --env LD_PRELOAD=t image.sif m",
            "srun box exec --env LD_PRELOAD=t image.sif m"},
           {"srun apptainer exec --env LD_PRELOAD=t image.sif m",
            "srun apptainer exec --env LD_PRELOAD=ours:t image.sif m"},
           {"flux run --env=LD_PRELOAD=t m", "flux run --env=LD_PRELOAD=ours:t m"},
           {"srun env A=1 LD_PRELOAD=t m", "srun env A=1 LD_PRELOAD=ours:t m"},
           {"bash -eo pipefail -c LD_PRELOAD=t", "bash -eo pipefail -c LD_PRELOAD=ours:t"},
           {"mpiexec -genvnone -envlist A m -envnone a : -envnone m",
            "mpiexec -genvlist OURS -envlist A,OURS m -envnone a : -envlist OURS m"},
           {"mpiexec -genvnone -configfile f", "mpiexec -genvlist OURS -configfile f"}}) {
    EXPECT_EQ(amended(line), words_of(expected));
  }
}

TEST(LauncherOptions, AWordMayBeOfAnyLength) {
  for (const std::string start : {"mpirun ", "podman", "-n", "--print-", "-", "LD_PRELOAD=", ""}) {
    for (const char filling : {'a', '1', ' '}) {
      const std::string word = start + std::string(120'000, filling);
      for (const Words& command :
           {Words{"sh", "-c", word}, Words{"mpirun", word, "-x", "LD_PRELOAD=t", "m"},
            Words{"flock", word, "LD_PRELOAD=t"}, Words{"su", "-c", word + "LD_PRELOAD=t"},
            Words{word, "-e", "LD_PRELOAD=t", "m"}, Words{"env", word}}) {
        EXPECT_EQ(keeping_variables(keeping_preload(command, "ours"), {}).size(), command.size());
      }
    }
  }
}

TEST(LauncherOptions, AScriptIsKnownByItsProgram) {
  EXPECT_EQ(keeping_preload({"flock", "file", "-c", "LD_PRELOAD=t /bin/sh job"}, "ours").back(),
            "LD_PRELOAD=ours:t /bin/sh job");
  const Words code{"python3", "-c", "print('with LD_PRELOAD=t here')"};
  EXPECT_EQ(keeping_preload(code, "ours"), code);
}

}  // namespace
}  // namespace lastin
