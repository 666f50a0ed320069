# Unrelated non-Latin CSV ids match each other

**Found by** an independent model testing this version's fixes. **Open.**

**How it shows.** After `Зарплата-2027-01-Иванов`, the row `Аренда-2027-01-Петров` with equal accounts and amount refuses its file until `--new-payments` is passed. Release 0.4 pays it.

**Cause.** A row stores only the digits and the ASCII letters of its id. An id without such letters may be transliterated to any other with its digits.

**Rejected fix.** Comparing the references, as for rows of 0.4, would pay a converted row again if the export has rewritten its reference too. It was not built.

**Test.** `pass_unrelated_ids_without_ascii_letters`, which is expected to fail.
