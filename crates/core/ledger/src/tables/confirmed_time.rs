//! The table of the confirmed time. It has one row from the first confirmation on.

use heronfield_protocol::{ConfirmedTime, Timestamp};

use super::Tables;
use super::rows::ConfirmedTimeRow;

impl Tables {
    pub(crate) fn get_confirmed_time(&self) -> ConfirmedTime {
        if self.confirmed_time.get_row_count() == 0 {
            return ConfirmedTime::default();
        }
        let row = self.confirmed_time.get_row(0);
        ConfirmedTime {
            step_count: row.step_count,
            last_time: Timestamp(row.last_time),
            max_time: Timestamp(row.max_time),
        }
    }

    pub(super) fn set_confirmed_time(&mut self, confirmed: ConfirmedTime) {
        if self.confirmed_time.get_row_count() == 0 {
            self.confirmed_time.push_row(ConfirmedTimeRow::default());
        }
        let row = self.confirmed_time.get_row_mut(0);
        row.step_count = confirmed.step_count;
        (row.last_time, row.max_time) = (confirmed.last_time.0, confirmed.max_time.0);
    }
}
