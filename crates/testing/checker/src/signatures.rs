//! Checks that no replica signs two different statements of one kind for one position (P3).

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use heronfield_protocol::{Committee, ReplicaIndex, SignedStatement, encode_value};

use super::violation::{ViolationKind, Violations};

/// The signer, the kind, and the slot, view or checkpoint number of a statement.
pub(super) type StatementKey = (ReplicaIndex, (&'static str, (u64, u64)));

/// Remembers the first statement that it sees for each signer, kind and position.
///
/// Signatures are verified only when two statements differ, so that a forged one blames nobody.
pub struct SignatureChecker {
    committee: Committee,
    first_statements: HashMap<StatementKey, SignedStatement>,
    violations: Violations,
}

impl SignatureChecker {
    /// Creates a checker for the signatures of `committee`.
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            first_statements: HashMap::new(),
            violations: Violations::default(),
        }
    }

    /// Adds a statement as a receiver saw it. The caller leaves out those of Byzantine signers.
    pub fn add_statement(&mut self, statement: SignedStatement) {
        let is_valid = |statement: &SignedStatement| {
            statement
                .get_claim(&self.committee)
                .is_some_and(|claim| claim.verify_signature())
        };
        let first = match self.first_statements.entry(get_statement_key(&statement)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(statement),
        };
        if *first == statement || !is_valid(&statement) {
            return;
        }
        if !is_valid(first) {
            *first = statement;
        } else if encode_content(first) != encode_content(&statement) {
            let message = format_args!("{first:?} and {statement:?}");
            self.violations
                .add_violation(ViolationKind::ConflictingSignatures, message);
        }
    }

    /// Returns the conflicts found so far.
    pub fn get_violations(&self) -> &Violations {
        &self.violations
    }
}

pub(super) fn get_statement_key(statement: &SignedStatement) -> StatementKey {
    (statement.get_signer(), statement.get_kind_and_position())
}

/// Encodes what was signed, without the signature.
pub fn encode_content(statement: &SignedStatement) -> Vec<u8> {
    match statement {
        SignedStatement::Prepare(signed) => encode_value(&signed.statement),
        SignedStatement::Commit(signed) => encode_value(&signed.statement),
        SignedStatement::Suspect(signed) => encode_value(&signed.statement),
        SignedStatement::Timeout(signed) => encode_value(&signed.statement),
        SignedStatement::Checkpoint(signed) => encode_value(&signed.statement),
        SignedStatement::FastVote(signed) => encode_value(&signed.statement),
        SignedStatement::ViewReport(signed) => encode_value(&signed.statement),
    }
}
