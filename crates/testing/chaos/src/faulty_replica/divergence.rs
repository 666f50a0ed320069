//! Silent divergence without a hook in the product: the process corrupts its own memory, as
//! faulty RAM would. Needs Linux's `/proc/self/mem` and `/proc/self/pagemap`.

use std::fs::{self, File};
use std::io;
use std::mem::offset_of;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use heronfield_ledger::AccountRow;
use zerocopy::{FromBytes, IntoBytes};

/// The size and alignment of an account row, in memory as in a base image.
const ROW_SIZE: usize = size_of::<AccountRow>();
const BALANCE_OFFSET: usize = offset_of!(AccountRow, balance);
/// Test networks' ids and amounts are below this, and heap addresses are above it.
const MAX_PLAUSIBLE_VALUE: u64 = 1 << 40;
const SCAN_SIZE: usize = 64 << 10;

/// Changes the balance in the copies of bank 1's account rows, and returns how many it changed.
pub(super) fn corrupt_balances() -> io::Result<usize> {
    let memory = File::options()
        .read(true)
        .write(true)
        .open("/proc/self/mem")?;
    let mut row_addresses = Vec::new();
    let mut buffer = vec![0; SCAN_SIZE];
    for region in list_heap_regions()? {
        for address in list_used_chunks(region)? {
            // A region can be unmapped at any time.
            let size = memory.read_at(&mut buffer, address).unwrap_or(0);
            let rows = buffer[..size]
                .as_chunks::<ROW_SIZE>()
                .0
                .iter()
                .zip((address..).step_by(ROW_SIZE));
            row_addresses.extend(
                rows.filter(|(row, _)| parse_row(*row).is_some_and(|row| row.bank_id == 1))
                    .map(|(_, address)| address),
            );
        }
    }
    row_addresses.sort_unstable();
    row_addresses.dedup();
    let (mut rows, mut changed_count) = ([0; 3 * ROW_SIZE], 0);
    for address in row_addresses {
        // A freed row may be partly reused, and a change could then hit a pointer. Intact neighbours
        // show that it is not.
        if memory
            .read_exact_at(&mut rows, address - ROW_SIZE as u64)
            .is_ok()
            && rows.chunks(ROW_SIZE).all(|row| parse_row(row).is_some())
        {
            // Execution rarely writes this byte of the balance, so the change is not overwritten.
            let offset = BALANCE_OFFSET + 6;
            memory.write_all_at(&[rows[ROW_SIZE + offset] ^ 1], address + offset as u64)?;
            changed_count += 1;
        }
    }
    Ok(changed_count)
}

/// Recognizes an open account without holds or blocks.
fn parse_row(bytes: &[u8]) -> Option<AccountRow> {
    AccountRow::read_from_bytes(bytes).ok().filter(|row| {
        let values = [
            row.account_id,
            row.balance.unsigned_abs(),
            row.credit_limit.unsigned_abs(),
        ];
        row.held == 0
            && row.currency.iter().all(u8::is_ascii_uppercase)
            && [row.is_debit_blocked, row.is_credit_blocked, row.is_closed] == [0; 3]
            && row.reserved.iter().all(|&byte| byte == 0)
            && values.iter().all(|&value| value < MAX_PLAUSIBLE_VALUE)
    })
}

/// Returns the addresses of the chunks of [`SCAN_SIZE`] in `region` that have a page in memory or in
/// swap. A replica reserves over 24 GiB that it never touches, and reading those takes up to minutes.
fn list_used_chunks(region: Range<u64>) -> io::Result<Vec<u64>> {
    const PRESENT_OR_SWAPPED: u64 = 0b11 << 62;
    let page_size = rustix::param::page_size();
    let mut entries = vec![0_u64; (region.end - region.start) as usize / page_size];
    let offset = region.start / page_size as u64 * size_of::<u64>() as u64;
    File::open("/proc/self/pagemap")?.read_exact_at(entries.as_mut_bytes(), offset)?;
    let chunks = entries.chunks(SCAN_SIZE / page_size);
    Ok(chunks
        .zip(region.step_by(SCAN_SIZE))
        .filter(|(entries, _)| entries.iter().any(|entry| entry & PRESENT_OR_SWAPPED != 0))
        .map(|(_, address)| address)
        .collect())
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn scan_only_the_used_part_of_a_reservation() {
        const RESERVED_SIZE: usize = 1 << 30;
        let mut reservation = vec![0_u8; RESERVED_SIZE];
        *std::hint::black_box(&mut reservation[RESERVED_SIZE / 2]) = 1;
        let used_address = (&raw const reservation[RESERVED_SIZE / 2]).addr() as u64;
        let chunk_address = used_address - used_address % SCAN_SIZE as u64;
        let addresses = list_used_chunks(chunk_address - (1 << 28)..chunk_address + (1 << 28));
        let addresses = addresses.unwrap();
        assert!(addresses.contains(&chunk_address));
        // The write may have faulted in a huge page.
        assert!(addresses.len() * SCAN_SIZE <= 2 << 20, "{addresses:?}");
    }
}
