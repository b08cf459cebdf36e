#include "job/launch/launcher_options.h"

#include <gtest/gtest.h>

#include <iterator>
#include <sstream>

namespace lastin {
namespace {

// Of the libraries in the command, those called "tool" must gain lastin's, and no other word
// change.
void expect_only_tools_amended(const char* line) {
  std::istringstream in(line);
  const std::vector<std::string> given{std::istream_iterator<std::string>(in), {}};
  const std::vector<std::string> run = keeping_preload(given, "ours");
  ASSERT_EQ(run.size(), given.size());
  for (std::size_t i = 0; i < given.size(); ++i)
    EXPECT_EQ(run[i] != given[i], given[i].ends_with("tool")) << line << ": " << run[i];
}

TEST(LauncherOptions, AProgramsOwnArgumentsStay) {
  for (const char* line :
       {"./model -x LD_PRELOAD=own", "model run -e LD_PRELOAD=own", "sh job.sh -c LD_PRELOAD=own",
        "mpirun -x LD_PRELOAD=tool -n 2 model -x LD_PRELOAD=own",
        "mpirun --oversubscribe /bin/echo -x LD_PRELOAD=own",
        "mpirun --mca btl self model -x LD_PRELOAD=own",
        "mpiexec -genv A=1 model -env LD_PRELOAD own",
        "srun --ntasks=2 model --export=LD_PRELOAD=own",
        "srun env LD_PRELOAD=tool model -x LD_PRELOAD=own",
        "mpirun -n 1 ocean -x LD_PRELOAD=own : -x LD_PRELOAD=tool ice -x LD_PRELOAD=own"}) {
    expect_only_tools_amended(line);
  }
}

TEST(LauncherOptions, ALaunchersAreFoundPastOtherWords) {
  for (const char* line :
       {"timeout 60 /opt/bin/mpirun.openmpi -n 2 -x LD_PRELOAD=tool model",
        "mpirun --mca plm_rsh_agent /bin/echo --map-by node -x LD_PRELOAD=tool model",
        "mpirun --mca mca_base_env_list LD_PRELOAD=tool model",
        "mpiexec -launcher-exec /bin/echo -wdir /tmp -genv A 1 -genv LD_PRELOAD tool model",
        "srun -p test --task-prolog /bin/echo --export=ALL,LD_PRELOAD=tool model",
        "flux run -n 2 --env=LD_PRELOAD=tool model",
        "srun apptainer exec --env LD_PRELOAD=tool image model",
        "mpirun -n 2 bash -lc LD_PRELOAD=tool"}) {
    expect_only_tools_amended(line);
  }
}

}  // namespace
}  // namespace lastin
