# An export read its whole store at every run

Found by an independent model tester of the operator's tools.

**How it showed.** With one other entry in a store of mode 0755, such as `.snapshot`, each export read all 37 segments again.

**Cause.** Each use of the store set the mode of every segment. That changes the `ctime`, which is part of the version at which an object was verified.

**Fix.** A file that is private already is left alone. On a file system that ignores modes the pass ends at the first file.

**Cost.** None.

**Tests.** `keep_the_versions_of_objects_in_a_shared_directory`.
