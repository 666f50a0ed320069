# What the operator's tools cannot know

Four leads of the last review had no fix, because the wrong case and a right one seemed to give the program the same input.
The first two were [fixed later](../bugs/first-prune-into-unmounted-store.md).

| Lead | Why it stays |
|---|---|
| An object decays without a change of its size, time or ETag | Only a read shows that, and reading the whole store at every export [was a bug](../bugs/export-rereads-shared-store.md). A segment is read before it is pruned, and `audit --archive` reads all |
| The first pruning ever goes to an unmounted or mistyped directory | That is exactly the documented first export into a new store. The copies there are verified and synced, and the first export to the real store reports them as lacking |
| `disk_space` charges a day's growth to an archive that `--prune-above` keeps constant | The export is another process, and the replica cannot know that it will run again. The alarm gives a day's notice for the case that it does not |
| A replica that approved a higher reset number than the majority cannot join their reset | Its approval may still complete that higher reset, whose plan has none of the later blocks. If it also voted for those, saved transfers could be dropped by a plan that is called lossless |
