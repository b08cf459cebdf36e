"""Names and numbers that look like something else."""


def test_a_barrier_may_have_the_name_of_an_mpi_runs_log_of_steps(lastin):
    file = lastin.workload({"nodes": 2, "steps": 5, "barriers": {"(steps)": "all"},
                            "ops": [{"name": "work", "us": 100, "arrive": "(steps)"}]})
    lastin.run("replay", file, "--simulate")
    assert [row["barrier"] for row in lastin.json("barriers")] == ["(steps)"]
    [record] = lastin.json("why", "(steps)", 3)
    assert (record["state"], record["barrier"]) == ("saved", "(steps)")


def test_a_padded_count_of_threads_is_decimal(lastin):
    file = lastin.workload({"nodes": 2, "steps": 1, "ops": [{"name": "work", "us": 1}]})
    lastin.run("replay", file, "--simulate", "--threads", "09")
