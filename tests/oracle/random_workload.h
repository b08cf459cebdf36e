// Workload files drawn from a seed: random task graphs, and random conditions to run them in.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

namespace lastin::oracle {

using Json = nlohmann::json;

// Two to seven ops of 20 us to 2 ms on overlapping groups, with messages, lags, ops that skip
// steps, up to three workers and up to three barriers. "step" spans all nodes, and holds every op
// back by a few steps at most. A step takes 15 ms at most.
Json random_graph(std::uint64_t seed, std::uint32_t nodes, std::uint64_t steps);

// Uneven links and drifting clocks, with nothing that a user would call a fault.
void add_calm_conditions(Json& workload);
// Those, and some mix of loss, duplicates, reordering, pauses, cut-offs, slow links, wall-clock
// steps and delayed ops.
void add_rough_conditions(Json& workload);

}  // namespace lastin::oracle
