//! An ordered query whose reply is still to be built from the history.

use heronfield_protocol::activity::{HistoryRange, MAX_PAGE_ENTRIES, StatementStart};
use heronfield_protocol::{
    AccountState, Amount, BankId, Compact, Detail, Outcome, Record, ReplicaIndex, ReplicaMask,
    ResultCode, Timestamp,
};

use super::details::build_details_page;
use super::pager::Pager;
use super::{Absence, PageError, PageSource, Subject};
use crate::reply_address::{LedgerReply, ReplyAddress};

/// The state of the ledger where a query was ordered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadPosition {
    pub sequence: u64,
    pub timestamp: Timestamp,
    pub first_retained_index: u64,
    pub record_count: u64,
    pub segment_record_count: u64,
}

/// The work that remains to answer one query. A replica may drop it; the bank then asks again.
#[derive(Debug)]
pub struct PageJob {
    address: ReplyAddress,
    position: ReadPosition,
    task: Task,
}

#[derive(Debug)]
enum Task {
    FindRange {
        account: Option<AccountState>,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
        /// The size of the first page, if the range starts a statement of `account`.
        statement_entry_count: Option<u32>,
    },
    ReadPage(Pager),
    ReadDetails {
        pager: Pager,
        includes_ends: bool,
        repliers: ReplicaMask,
    },
    OpenStatement(Box<StatementTask>),
    GetReceipt {
        record_index: u64,
        can_supervise: bool,
    },
}

#[derive(Debug)]
struct StatementTask {
    range: HistoryRange,
    balance: Amount,
    /// The sum after the range, the sum in the range, and the first page.
    pagers: [Pager; 3],
}

impl StatementTask {
    fn new(
        range: HistoryRange,
        account: AccountState,
        max_entry_count: u32,
        segment_record_count: u64,
    ) -> Self {
        let subject = Subject::Account(account.account_id);
        let pagers = [
            (range.end_index..range.record_count, 0),
            (range.start_index..range.end_index, 0),
            (range.start_index..range.end_index, max_entry_count.max(1)),
        ];
        Self {
            range,
            balance: account.balance,
            pagers: pagers
                .map(|(indexes, count)| Pager::new(subject, indexes, count, segment_record_count)),
        }
    }

    fn run_step<S: PageSource>(
        &mut self,
        source: &S,
    ) -> Result<Option<Detail>, PageError<S::Error>> {
        if let Some(pager) = self.pagers.iter_mut().find(|pager| !pager.is_complete()) {
            return pager.run_step(source).map(|()| None);
        }
        let [later, whole, first] = &mut self.pagers;
        let closing_balance = self.balance.0.wrapping_sub(later.page.net_amount.0);
        Ok(Some(Detail::Statement(Box::new(StatementStart {
            range: self.range,
            opening_balance: Amount(closing_balance.wrapping_sub(whole.page.net_amount.0)),
            closing_balance: Amount(closing_balance),
            first_page: std::mem::take(&mut first.page),
        }))))
    }
}

impl PageJob {
    pub(crate) fn build_range_job(
        address: ReplyAddress,
        position: ReadPosition,
        account: Option<AccountState>,
        (from, to): (Option<Timestamp>, Option<Timestamp>),
        statement_entry_count: Option<u32>,
    ) -> Self {
        Self {
            address,
            position,
            task: Task::FindRange {
                account,
                from,
                to,
                statement_entry_count,
            },
        }
    }

    pub(crate) fn build_page_job(
        address: ReplyAddress,
        position: ReadPosition,
        subject: Subject,
        record_indexes: std::ops::Range<u64>,
        max_entry_count: u32,
    ) -> Self {
        Self {
            address,
            position,
            task: Task::ReadPage(position.build_pager(subject, record_indexes, max_entry_count)),
        }
    }

    pub(crate) fn build_details_job(
        address: ReplyAddress,
        position: ReadPosition,
        record_indexes: std::ops::Range<u64>,
        includes_ends: bool,
        repliers: ReplicaMask,
    ) -> Self {
        let subject = Subject::Bank(address.bank_id);
        let pager = position.build_pager(subject, record_indexes, MAX_PAGE_ENTRIES);
        Self {
            address,
            position,
            task: Task::ReadDetails {
                pager,
                includes_ends,
                repliers,
            },
        }
    }

    /// Returns whether the job reads payment details, which one replica's reply proves.
    pub fn is_details_job(&self) -> bool {
        matches!(self.task, Task::ReadDetails { .. })
    }

    /// Returns whether `replica` is to run the job.
    pub fn is_for_replica(&self, replica: ReplicaIndex) -> bool {
        match self.task {
            Task::ReadDetails { repliers, .. } => repliers.contains_replica(replica),
            _ => true,
        }
    }

    pub(crate) fn build_receipt_job(
        address: ReplyAddress,
        position: ReadPosition,
        record_index: u64,
        can_supervise: bool,
    ) -> Self {
        Self {
            address,
            position,
            task: Task::GetReceipt {
                record_index,
                can_supervise,
            },
        }
    }

    /// Returns how many records a stable certificate must cover before the job starts.
    pub fn get_required_certified_count(&self) -> u64 {
        match self.task {
            Task::GetReceipt { record_index, .. } if record_index < self.position.record_count => {
                record_index + 1
            }
            _ => 0,
        }
    }

    /// Returns the bank that asked, so that banks can take turns.
    pub fn get_bank_id(&self) -> BankId {
        self.address.bank_id
    }

    /// Returns how many records the source must be able to read before the job starts.
    pub fn get_record_count(&self) -> u64 {
        self.position.record_count
    }

    /// Returns whether the record at `record_index` had left the state when the query was ordered.
    pub fn is_expired_record(&self, record_index: u64) -> bool {
        record_index < self.position.first_retained_index
    }

    /// Does a bounded step, and returns the reply once it is complete.
    /// After the reply, drop the job. After [`PageError::Missing`], the step can be repeated.
    pub fn run_step<S: PageSource>(
        &mut self,
        source: &S,
    ) -> Result<Option<LedgerReply>, PageError<S::Error>> {
        let sequence = self.position.sequence;
        let outcome = match self.compute_detail(source) {
            Ok(None) => return Ok(None),
            Ok(Some(Detail::None)) => Outcome::new(ResultCode::NotFound, sequence),
            Ok(Some(detail)) => Outcome {
                result: ResultCode::Ok,
                sequence,
                detail,
            },
            Err(PageError::Missing(index)) if self.is_expired_record(index) => {
                let result = match (source.classify_absence(index), &self.task) {
                    (Absence::Refilling, _) => return Err(PageError::Missing(index)),
                    (Absence::Unavailable, _) => ResultCode::HistoryUnavailable,
                    // The page may have no entry in the pruned segment.
                    (Absence::Pruned, Task::ReadPage(pager))
                        if pager.needs_span_index(source, index) =>
                    {
                        ResultCode::HistoryUnavailable
                    }
                    (Absence::Discarded | Absence::Pruned, _) => ResultCode::TooOld,
                };
                Outcome::new(result, sequence)
            }
            Err(error) => return Err(error),
        };
        Ok(Some(self.address.build_single_reply(outcome)))
    }

    /// Returns no detail if the record does not exist or the bank may not see it.
    fn build_receipt<S: PageSource>(
        &self,
        source: &S,
        record_index: u64,
        can_supervise: bool,
    ) -> Result<Detail, PageError<S::Error>> {
        if record_index >= self.position.record_count {
            return Ok(Detail::None);
        }
        let receipt = source
            .build_receipt(record_index)
            .map_err(PageError::Read)?;
        let receipt = receipt.ok_or(PageError::Missing(record_index))?;
        if !can_supervise
            && !Record::decode_exact(&receipt.record)?.is_visible_to(self.address.bank_id)
        {
            return Ok(Detail::None);
        }
        Ok(Detail::Receipt(receipt.into()))
    }

    fn compute_detail<S: PageSource>(
        &mut self,
        source: &S,
    ) -> Result<Option<Detail>, PageError<S::Error>> {
        match self.task {
            Task::FindRange {
                account,
                from,
                to,
                statement_entry_count,
            } => {
                let range = self.position.find_range(source, account, [from, to])?;
                let Some((account, entry_count)) = account.zip(statement_entry_count) else {
                    return Ok(Some(Detail::Range(Box::new(range))));
                };
                let task = StatementTask::new(
                    range,
                    account,
                    entry_count,
                    self.position.segment_record_count,
                );
                self.task = Task::OpenStatement(Box::new(task));
                Ok(None)
            }
            Task::OpenStatement(ref mut task) => task.run_step(source),
            Task::GetReceipt {
                record_index,
                can_supervise,
            } => self
                .build_receipt(source, record_index, can_supervise)
                .map(Some),
            Task::ReadDetails {
                ref mut pager,
                includes_ends,
                ..
            } => {
                pager.run_step(source)?;
                let build_page =
                    || Box::new(build_details_page(source, &pager.page, includes_ends));
                Ok(pager.is_complete().then(build_page).map(Detail::Details))
            }
            Task::ReadPage(ref mut pager) => {
                pager.run_step(source)?;
                Ok(pager
                    .is_complete()
                    .then(|| Detail::Page(Box::new(std::mem::take(&mut pager.page)))))
            }
        }
    }
}

impl ReadPosition {
    fn build_pager(
        &self,
        subject: Subject,
        record_indexes: std::ops::Range<u64>,
        max_entry_count: u32,
    ) -> Pager {
        let record_indexes =
            record_indexes.start.min(self.record_count)..record_indexes.end.min(self.record_count);
        Pager::new(
            subject,
            record_indexes,
            max_entry_count,
            self.segment_record_count,
        )
    }

    fn find_range<S: PageSource>(
        &self,
        source: &S,
        account: Option<AccountState>,
        times: [Option<Timestamp>; 2],
    ) -> Result<HistoryRange, PageError<S::Error>> {
        let find_index = |time: &Option<_>| time.map(|time| self.find_first_record(source, time));
        let mut indexes = source.map_all(&times, find_index).into_iter();
        let mut take_index = |default| indexes.next().flatten().unwrap_or(Ok(default));
        let start_index = take_index(self.first_retained_index)?;
        let end_index = take_index(self.record_count)?;
        Ok(HistoryRange {
            // An empty range stays at `to`, so that its closing balance is the one at that time.
            start_index: start_index.min(end_index),
            end_index,
            record_count: self.record_count,
            timestamp: self.timestamp,
            account,
        })
    }

    /// Returns the index of the first record at or after `time`, by binary search.
    ///
    /// The search passes over records that the replica lacks, but the result counts only if the
    /// record before it was read.
    fn find_first_record<S: PageSource>(
        &self,
        source: &S,
        time: Timestamp,
    ) -> Result<u64, PageError<S::Error>> {
        let (mut low, mut high, mut is_proven) = (0, self.record_count, true);
        while low < high {
            let middle = low.midpoint(high);
            let bytes = source
                .read_records(middle..middle + 1)
                .map_err(PageError::Read)?;
            let record = bytes.as_deref().map(Record::decode_exact).transpose()?;
            match record {
                Some(record) if record.timestamp >= time => high = middle,
                record => (low, is_proven) = (middle + 1, record.is_some()),
            }
        }
        if is_proven {
            Ok(low)
        } else {
            Err(PageError::Missing(low - 1))
        }
    }
}
