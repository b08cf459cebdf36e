"""lastin's benchmarks. Each drives the built programs as a user would; see docs/benchmarks.md."""
