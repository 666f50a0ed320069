# `20270109-10` was refused after `20270109-9`

**Found by.** A tester, on real processes. It came with [the fix for decimal ids](converted-decimal-or-time-id-paid-again.md).

**Cause.** Every long id without a letter had become a possible date or fraction, which matches any id with another digit mask.

**Fix.** Two numbers are no date if one exceeds a year. An id of over eight digits whose last number cannot be a fraction or part of a time is compared like `invoice-100`:
another length of that number is another payment, unless only its leading zeros differ, which the hashes of the ids show.

**Also.** On a short history, `000003` was refused after any other convertible id. Its digits now select the markers, as those of `3` do.

**Tests.** `pass_the_next_serial_number_after_a_date` and `pay_a_zero_padded_id_after_the_record_of_another_convertible_id_is_deleted`.
