//! The MAC keys that banks' sessions have given this replica.

use hashbrown::HashMap;
use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::request::MAX_BANK_SESSION_COUNT;
use heronfield_protocol::{AuthenticatedRequest, Principal, ReplicaIndex, Request};

/// Keys outlive their connections, because a session derives the same key when it reconnects.
#[derive(Debug, Default)]
pub(crate) struct SessionKeys(HashMap<Principal, Vec<SessionCredential>>);

impl SessionKeys {
    pub(crate) fn insert_credential(&mut self, credential: SessionCredential) {
        let principal = Principal::new(credential.bank_id, &credential.public_key);
        let credentials = self.0.entry(principal).or_default();
        credentials.retain(|known| known.session_id != credential.session_id);
        credentials.truncate(MAX_BANK_SESSION_COUNT - 1);
        credentials.insert(0, credential);
    }

    /// Checks the MAC of `request` for `own_index`.
    pub(crate) fn authenticate_request(
        &self,
        request: &Request,
        own_index: ReplicaIndex,
    ) -> Option<AuthenticatedRequest> {
        let header = request.get_header();
        let principal = Principal::new(header.bank_id, &header.public_key);
        let mut credentials = self.0.get(&principal)?.iter();
        let credential =
            credentials.find(|credential| credential.session_id == header.session_id)?;
        AuthenticatedRequest::verify_authenticator(request, credential, own_index)
    }
}
