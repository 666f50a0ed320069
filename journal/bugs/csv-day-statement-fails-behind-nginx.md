# A large bank's CSV day statement failed behind nginx

**Found by** an independent model testing release 0.4.

**How it showed.** With 14,000 accounts the gateway sent nothing for over 60 s, and nginx closed the connection. The documented configuration also refused bodies above 1 MB.

**Cause.** CSV has no white space to send while the balances are checked.

**Fix.** The last 4 KiB of the file are withheld, and one byte of them is sent after each 10 s of silence. A file with only its header lasts for about 200,000 accounts that way. The documented configuration sets `client_max_body_size`.

**Test.** `send_a_byte_of_a_csv_file_in_each_interval_without_entries`.
