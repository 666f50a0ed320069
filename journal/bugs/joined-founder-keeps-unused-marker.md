# A founder that had voted got an intact record from `replica init`

Found by an independent model testing the first fix of the voting records. A founder was set up with `replica join`, voted, lost its disk in an outage and ran `replica init`. A view reset that dropped five transfers was called lossless.

**Cause.** Only `replica init` recorded a use in `consensus.uses`.

**Fix.** `open_data_directory`, which `replica join`, `replica run` and a view reset call before they sign, durably deletes a founder's marker that does not list the network, or fails.
It deletes instead of rewriting, because a command that root runs would leave a file that the replica cannot read.

**Test.** `give_no_intact_record_to_a_founder_that_has_run_without_init`.

**Limit.** A marker that is kept apart from its key is a copy. Release 0.4 knows no marker: its `replica run` leaves one, and its `replica init` always writes an intact record.
