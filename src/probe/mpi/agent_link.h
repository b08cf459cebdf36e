// A rank's segment, and its connection to its host's agent (timeline/handshake.h).
#pragma once

#include "probe/mpi/process.h"

namespace lastin::mpi {

// One of the LASTIN_ variables, also as Open MPI passes it on. Empty if it is not set.
const char* setting(const char* name);

// A hash that is the same for processes that share a loopback interface.
std::uint64_t network_identity();

// A host's IPv4 addresses but for loopback, and then zeros.
using HostAddresses = std::array<std::uint32_t, 32>;
HostAddresses host_addresses();

// Makes the segment, and hands it to the agent of this host and `job`, which the first rank to get
// here starts. Returns null, or else what failed, with the reason in errno.
const char* attach(std::uint64_t job, timeline::Hello hello);

// These give false or nothing if the agent has gone, or has once been silent for
// start_patience_ms().
bool send_to_agent(std::string_view message);
void send_settings(const HostAddresses& other_host);
Buffer<char> receive_from_agent();
void await_agents_start(std::uint64_t ranks_here);
// For a job that goes on unprofiled. An agent that was silent is killed, since it has the job's
// standard error.
void give_up_agent();

enum class AgentEnd : std::uint8_t { orderly, died, hung, awaits_ranks };
// Tells the agent that the segment's ending has changed, and waits that long at most for it to go.
// An agent that has not gone is `hung`, unless it has just said that other ranks are at work.
// If both the agent and its keeper stay held, it continues them, and failing that gives up sooner.
AgentEnd await_agent(int limit_ms);
// Continues the host's helpers, in case they are stopped.
void continue_agent();
// Whether the agent can still be waited for.
bool has_agent();
// It then takes this process for ended, as it would at its death.
void stop_talking_to_agent();
// Whether the latest attach() has reached an agent that has gone since.
bool agent_has_gone();
// Undoes attach(), so that it can be called again.
void forget_agent();
// For probe/mpi/helper_restart.h, on one thread beside the others.
int agent_socket();
// They have gone without a last word.
bool helpers_were_killed();
// Joins a new keeper, which the host's first rank to get here starts. Gives whether that has taken
// the ranks on. It waits for the answer until detach().
bool return_to_new_keeper();
// Closes the files that were held for that.
void release_handover();

// By a signal or a debugger, or in a call that cannot be interrupted.
bool agent_is_held();
void kill_agent();
void detach();

}  // namespace lastin::mpi
