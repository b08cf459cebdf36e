# long-stop-hides-later-delays

Fixed. Found by a model that traced the one delay in 22,549 that no host had reported ([backlog-reads-as-ordinary](backlog-reads-as-ordinary.md)). That job was not run again; these are others of its kind.

**How it showed.** After one stop of 5 s in an op, 43 of that rank's next 90 delays of 1.2 ms in it read as ordinary. It needs generations whose length varies by more than the delay, and too many of them to walk all.

**Cause.** A rank takes a run for routine unless it is 0.75 ms over its op's mean, and a stop raises that mean for thousands of runs.
The agent looked among routine runs only in a turn that itself held many delays.

**Fix.** The agent knows which ops have such a mean (`src/agent/reduce/raised_means.h`), and looks at their routine runs until it has come down. Without a baseline it also goes by the op's latest runs.

**Test.** `RaisedMeans.HideNoDelayFromAnAgentOrItsSuccessor`.
