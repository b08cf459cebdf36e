// The sentences are written out, since stores hold them.
#include "record/reason.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

std::string code_and_nodes(const std::string& sentence) {
  const Reason reason = Reason::of_drop(sentence);
  EXPECT_EQ(reason.text, sentence);
  return std::string(reason.code) + ":" + reason.nodes.to_string();
}

TEST(Reason, EachStoredSentenceKeepsItsCodeAndNodesAlsoInAStep) {
  const std::vector<std::pair<std::string, std::string>> stored{
      {"the collectors were down, cut off or too slow, and the buffer of 300 records was full",
       "collectors_unavailable:"},
      {"records came faster than they were sent", "overloaded:"},
      {"generations triggered faster than their chains could be followed", "overloaded:"},
      {"its cause had left the rings, and too many other delays had to be kept", "overloaded:"},
      {"more generations needed their paths followed at once than the agent had time or room for",
       "overloaded:"},
      {"its path was overwritten before it could be walked", "overwritten:"},
      {"its arrivals were overwritten before the agent could read them", "overwritten:"},
      {"node 12 could not be reached before it forgot this arrival", "unreachable:12"},
      {"too many earlier records were waiting for a node that did not answer", "unreachable:"},
      {"the job's agents could not all reach each other", "unreachable:"},
      {"the agent on rank 0's host could not reach the agent on rank 8's host", "unreachable:0,8"},
      {"the agent on rank 8's host lost contact with other hosts' agents", "unreachable:8"},
      {"the agent on rank 4's host was stopped, cut off or too slow, and the others had no room to "
       "wait for it",
       "unreachable:4"},
      {"its walk did not come back in time", "unreachable:"},
      {"the agent on rank 16's host died, and was started again", "agent_restarted:16"},
      {"recording stopped when the agent on rank 1's host kept dying", "recording_stopped:1"},
      {"the recorder had an error: std::bad_alloc", "recording_stopped:"},
      {"its record never reached the barrier's writer", "recording_stopped:"},
      {"its chain could not be walked: recording stopped when node 2 left", "recording_stopped:2"},
      {"its chain could not be walked: ", "run_ended:"},
      {"its chain could not be walked: node 1 exited with status 9; likewise nodes 4-6,8",
       "run_failed:1,4-6,8"},
      {"its chain could not be walked: contact was lost for 120 s: host node7 (nodes 0-1) could "
       "not reach host node9 (nodes 4-5)",
       "run_failed:0-1,4-5"},
      {"rank 2 called MPI_Abort with code 3", "run_failed:2"},
      {"ranks 1,3 ended without MPI_Finalize, too close together to tell which was first",
       "run_failed:1,3"},
      {"the run ended before its walk did", "run_ended:"},
      {"the run ended before its generations were saved", "run_ended:"},
      {"the program did not mark it, or made no collective in it", "not_marked:"},
      {"it lies among dropped generations, or next to them", "step_bounds_lost:"},
      {"its marks were lost, if the program made any", "step_bounds_lost:"},
      {"the agent on rank 3's host did something new", "other:3"},
      {"", "other:"}};
  for (const auto& [sentence, expected] : stored) {
    EXPECT_EQ(code_and_nodes(sentence), expected);
    EXPECT_EQ(code_and_nodes("a generation of it was dropped, since " + sentence), expected);
  }
}

TEST(Reason, AProgramsOwnWordsNameNoNode) {
  EXPECT_EQ(
      code_and_nodes("its chain could not be walked: node 1 failed: op \"node 20\" threw: mesh "
                     "node 30 is dry; node 40 too; likewise node 3; node 5 exited with status 1"),
      "run_failed:1,3,5");
}

TEST(Reason, NumbersThatAreNoNodesAreLeftOut) {
  EXPECT_EQ(code_and_nodes("node 99999999999, nodes 9-2, ranks 0-4000000000, node -1, node "),
            "other:");
}

}  // namespace
}  // namespace lastin
