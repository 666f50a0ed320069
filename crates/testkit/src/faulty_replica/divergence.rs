//! Silent divergence without a hook in the product: the process corrupts its own memory, as
//! faulty RAM would. Needs Linux's `/proc/self/mem`.

use std::fs::{self, File};
use std::io;
use std::mem::offset_of;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use heronfield_ledger::AccountRow;
use zerocopy::FromBytes;

/// The size and alignment of an account row, in memory as in a base image.
const ROW_SIZE: usize = size_of::<AccountRow>();
const BALANCE_OFFSET: usize = offset_of!(AccountRow, balance);
const SCAN_SIZE: usize = 64 << 10;

/// Changes the balance in every copy of bank 1's account rows, and returns how many it changed.
pub(super) fn corrupt_balances() -> io::Result<usize> {
    let memory = File::options()
        .read(true)
        .write(true)
        .open("/proc/self/mem")?;
    let mut row_addresses = Vec::new();
    let mut buffer = vec![0; SCAN_SIZE];
    for region in list_heap_regions()? {
        for address in region.step_by(SCAN_SIZE) {
            // A region can be unmapped at any time.
            let size = memory.read_at(&mut buffer, address).unwrap_or(0);
            let rows = buffer[..size]
                .as_chunks()
                .0
                .iter()
                .zip((address..).step_by(ROW_SIZE));
            row_addresses.extend(
                rows.filter(|(row, _)| is_account_row(row))
                    .map(|(_, address)| address),
            );
        }
    }
    row_addresses.sort_unstable();
    row_addresses.dedup();
    let (mut row, mut changed_count) = ([0; ROW_SIZE], 0);
    for address in row_addresses {
        if memory.read_exact_at(&mut row, address).is_ok() && is_account_row(&row) {
            // Execution rarely writes this byte of the balance, so the change is not overwritten.
            let offset = BALANCE_OFFSET + 6;
            memory.write_all_at(&[row[offset] ^ 1], address + offset as u64)?;
            changed_count += 1;
        }
    }
    Ok(changed_count)
}

/// Recognizes a row of bank 1 without holds.
fn is_account_row(bytes: &[u8; ROW_SIZE]) -> bool {
    AccountRow::read_from_bytes(bytes).is_ok_and(|row| {
        (row.bank_id, row.held) == (1, 0)
            && [row.is_debit_blocked, row.is_credit_blocked, row.is_closed] == [0; 3]
            && row.currency.iter().all(u8::is_ascii_uppercase)
            && row.reserved.iter().all(|&byte| byte == 0)
    })
}

/// Returns the writable mappings that no file backs.
fn list_heap_regions() -> io::Result<Vec<Range<u64>>> {
    let parse_line = |line: &str| {
        let [range, "rw-p", _offset, _device, "0", ..] =
            line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    Ok(fs::read_to_string("/proc/self/maps")?
        .lines()
        .filter_map(parse_line)
        .collect())
}
