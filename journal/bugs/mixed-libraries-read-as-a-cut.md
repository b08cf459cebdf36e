# mixed-libraries-read-as-a-cut

Open. Found by a model testing 0779dc62, which raised the wire version.

**How it shows.** Under `lastin run -n`, the nodes' programs load libraries of two wire versions. Nothing is said for 120 s, and then the run fails with "contact was lost for 120 s: host h0 (nodes 0-1) could not reach host h1 (nodes 2-3)".
It did so 2 times of 2. Mixed builds under `mpirun`, mixed launchers and mixed MPI hosts are refused at once.

**Cause.** Only those who assemble the address table compare `kWireVersion` (`hash_of` in `src/job/address_table.cpp`). With `-n` those are the launchers. `Mesh::on_datagram` drops a datagram of another version in silence.

**Why it is not fixed.** A model read the code for three ways, and built none.

- A launcher could refuse a library of another version than its own. That would end runs that work today, whose libraries all agree with each other.
- A node could fail on an authentic datagram of another version. Its failure would not reach the peers that cannot read it, and one malformed datagram would end a run.
- The final reason could tell of such datagrams. `FailureReason` has no field for that, so the wire format would change again, and the stall would stay.

The launchers should compare their nodes' versions with each other. Older libraries do not tell theirs.

**Test.** None. It takes two builds, and the tests have one.
