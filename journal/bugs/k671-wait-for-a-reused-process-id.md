# A cleanup could wait for another process

Found when CI hung, and confirmed by a model that read the journal. `Process.onExit` looks a process up by its id. For one that had ended long ago,
it waited for whichever child had that id now. One of the uses had a guard.

All uses now call `Processes.awaitExit`, which is `Process.waitFor`. A test cannot choose a process id, so `ProcessesTest` checks the sources for the pattern. It failed on the old sources. There is no cost.
