//! Checks that no replica signs two different statements of one kind for one position (P3).

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use heronfield_protocol::{
    Committee, Epoch, PublicKey, ReplicaIndex, SignedStatement, encode_value,
};

use super::violation::{ViolationKind, Violations};

/// The signer, the kind, and the slot, view or checkpoint number of a statement.
pub(super) type StatementKey = (ReplicaIndex, (&'static str, (u64, u64)));

/// What P3 allows one statement for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SigningScope {
    public_key: PublicKey,
    kind_and_position: (&'static str, (u64, u64)),
    /// Each epoch numbers its own views. Heights and checkpoint numbers are unique across epochs.
    epoch: Option<Epoch>,
}

impl SigningScope {
    /// Returns the scope of `statement`, which `public_key` has signed in `epoch`.
    pub fn new(statement: &SignedStatement, public_key: PublicKey, epoch: Epoch) -> Self {
        use SignedStatement::{Suspect, Timeout, ViewReport};
        let names_only_view = matches!(statement, Suspect(_) | Timeout(_) | ViewReport(_));
        Self {
            public_key,
            kind_and_position: statement.get_kind_and_position(),
            epoch: names_only_view.then_some(epoch),
        }
    }
}

/// Remembers the first valid statement that it sees for each [`SigningScope`].
///
/// A statement's epoch is the one in which its signature verifies. A forged one has none, and blames nobody.
pub(super) struct SignatureChecker {
    newest: Committee,
    byzantine_keys: BTreeSet<PublicKey>,
    /// Each statement is verified once, however many copies arrive.
    seen_statements: HashSet<Vec<u8>>,
    first_statements: HashMap<SigningScope, SignedStatement>,
    violations: Violations,
}

impl SignatureChecker {
    /// Creates a checker for the epochs up to that of `newest`, which ignores what `byzantine_keys` sign.
    pub fn new(newest: Committee, byzantine_keys: BTreeSet<PublicKey>) -> Self {
        Self {
            newest,
            byzantine_keys,
            seen_statements: HashSet::new(),
            first_statements: HashMap::new(),
            violations: Violations::default(),
        }
    }

    /// Returns the committees in which `signer` has an honest key.
    pub fn list_honest_committees(&self, signer: ReplicaIndex) -> impl Iterator<Item = &Committee> {
        self.newest.list_committees().filter(move |committee| {
            committee
                .get_key(signer)
                .is_some_and(|key| !self.byzantine_keys.contains(&key))
        })
    }

    /// Adds a statement as a receiver saw it.
    pub fn add_statement(&mut self, statement: SignedStatement) {
        if !self.seen_statements.insert(encode_value(&statement)) {
            return;
        }
        let is_valid = |committee: &&Committee| {
            statement
                .get_claim(committee)
                .is_some_and(|claim| claim.verify_signature())
        };
        let committee = self
            .list_honest_committees(statement.get_signer())
            .find(is_valid);
        let public_key = committee.and_then(|committee| committee.get_key(statement.get_signer()));
        let Some((public_key, epoch)) = public_key.zip(committee.map(Committee::get_epoch)) else {
            return;
        };
        let scope = SigningScope::new(&statement, public_key, epoch);
        let first = self.first_statements.entry(scope).or_insert(statement);
        if encode_content(first) != encode_content(&statement) {
            let message = format_args!("{first:?} and {statement:?} in epoch {epoch}");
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
