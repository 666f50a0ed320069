//! A rewritten copy of a CSV file whose original has left the ledger's state.

use super::expired_ids::{expire_records, start_cluster};
use crate::support::CSV_HEADER;

/// The copy is dated after the original, so the bank's horizon does not make it `too_old`.
#[test]
fn refuse_a_copy_with_the_seconds_that_its_expired_original_lacks() {
    for archive_policy in ["keep", "discard"] {
        let cluster = start_cluster(archive_policy);
        let submit_row = |row: &str| cluster.submit_csv(format!("{CSV_HEADER}{row}\n"), "");
        submit_row("7,2026-12-15 09:30,1,2,5.00,Müller").expect_success();
        expire_records(&cluster);
        submit_row("007,2026-12-15 09:30:45,1,2,5.00,Müller").expect_failure("may be a duplicate");
        submit_row("7,2026-12-15 09:30,1,2,5.00,M?ller")
            .expect_failure("1 of 1 transfers is unknown");
        submit_row("008,2026-12-15 09:31:45,1,2,5.00,").expect_success();
        assert_eq!(cluster.read_balance(2), "1000000010.00");
    }
}
