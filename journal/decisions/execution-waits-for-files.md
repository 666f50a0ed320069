# Execution waits for a file

**Problem.** Execution had one answer to a file that it could not read: discard the state, and load a certified one. Three failures followed.

- A replica without an imported id index needed a checkpoint after the import. With four holders among seven replicas, or two among four after a view reset, none could form.
- Two `EMFILE` in a row discarded a healthy state. A load takes 11 s with 100 million accounts, and a projected 56 s with a week of history.
- A load repairs only the partitions that are known to be damaged, so each further one cost another load.

**Options.** None was timed; the choice rests on what each can guarantee.

| Option | Outcome |
|---|---|
| Verify the whole index in `approve` | Kept, but an approver can be down or lose its disk afterwards |
| Fetch the import by its root as a first phase of the loader | The first plan. It ends the stop, but costs a load and helps neither other case |
| Repeat a failed read in a loop, in the reader or the file system | Blocks the stage, cannot wait for a repair, and cannot be simulated |
| Verify every page during the load that follows damage | One load instead of many, but it reads 290 GB |
| Queue the blocks, and try the first again | Chosen |

**Decision.** The executor reads everything before it changes anything, so a block whose read has failed can simply be executed again. The step of the id index that follows a block can be repeated too.
Execution keeps a backlog, tells recovery what it needs, and tries again after a quarter of the time that it has waited, between 2 and 250 ms.

| Cause | Who ends the wait | If nobody does |
|---|---|---|
| An import | Recovery, with the loader's own `IdLoad`, from local files or any peer | After the downloads' stall timeout, a load: of a later checkpoint if one exists |
| A damaged partition | The repair that already served the scrubber | After eight request timeouts, a load, because the peers may have merged it |
| A transient error | The operating system | After 60 s the process exits |

Execution no longer opens an import's files itself, so local and fetched indexes take one path.

A damaged segment still causes a load, which verifies all segments and so repairs them all at once.

**Later,** the replica began to [repeat every call that lacks a resource](../bugs/exhausted-descriptors-end-the-replica.md), because a write or a load has nothing else to do meanwhile.
