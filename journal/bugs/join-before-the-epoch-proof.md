# `replica join` failed right after an accepted replacement

`chaos` logged 3 failed joins in its first runs of the `replace` action on a busy machine: "the operators have not yet enacted the proposal". The documented script would have stopped there.

`governance submit` returned with the reply to the write. The epoch proof exists only one stable, stored checkpoint later, and `replica join` needs it. On an idle machine the start of the next process hid the gap.
`submit` now waits until its client has verified the proof.

Power losses showed the same gap in a key rotation. A replica that was restarted with new keys before it had stored their proof, while no peer was up, exited until one was.
The procedure now fetches the proof with `status` before it replaces the key files.
