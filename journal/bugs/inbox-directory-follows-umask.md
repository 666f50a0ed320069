# `inbox --output-directory` followed the umask

**Found by** an independent model testing release 0.4: under the umask 002, the group could replace the messages from which a bank credits its customers.

**Cause.** The command called `create_dir_all`.

**Fix.** It creates private directories, as the other commands do.

**Test.** `keep_bank_data_private_under_any_umask`.
