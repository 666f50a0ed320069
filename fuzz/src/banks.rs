//! The requests of four banks. Ordering reads neither their operations nor whose key signs them.

use std::time::Duration;

use arbitrary::Arbitrary;
use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::{
    BankId, Committee, Request, RequestHeader, Route, SessionId, SigningKey, Timestamp,
    VerifiedRequest,
};

use crate::TICK;

const DEFAULT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Arbitrary, Clone, Copy, Debug, Default)]
pub struct RequestOptions {
    bank_selector: u8,
    is_direct: bool,
    /// In units of 128 bytes and of one operation.
    size: u8,
    /// In ticks. `None` stands for [`DEFAULT_LIFETIME`].
    lifetime: Option<u8>,
}

pub struct Banks {
    key: SigningKey,
    request_count: u32,
}

impl Banks {
    pub fn new() -> Self {
        Self {
            key: SigningKey::from_seed([u8::MAX; 32]),
            request_count: 0,
        }
    }

    /// Returns a new request, and its session's credential for each replica. The direct requests of
    /// the even banks have MACs.
    pub fn sign_request(
        &mut self,
        options: RequestOptions,
        committee: &Committee,
        now: Timestamp,
    ) -> (VerifiedRequest, Vec<SessionCredential>) {
        self.request_count += 1;
        let bank_id = BankId(u32::from(options.bank_selector % 4) + 1);
        let (session_id, public_key) = (SessionId(0), self.key.get_public_key());
        let authenticator_count =
            committee.get_replica_count() * usize::from(bank_id.0.is_multiple_of(2));
        let lifetime = options
            .lifetime
            .map_or(DEFAULT_LIFETIME, |count| TICK * count.into());
        let header = RequestHeader {
            bank_id,
            public_key,
            session_id,
            route: match options.is_direct {
                true => Route::build_direct(committee.list_replicas(), authenticator_count),
                false => Route::BROADCAST,
            },
            nonce: self.request_count.into(),
            expires_at: now.saturating_add(lifetime),
            operation_count: u16::from(options.size) + 1,
        };
        let cluster_id = committee.get_cluster_id();
        let derive_key =
            |index| SessionKey::derive_from_bank_key(&self.key, cluster_id, session_id, index);
        let session_keys = Vec::from_iter(committee.list_replicas().map(derive_key));
        let payload = vec![0; 128 * usize::from(header.operation_count)];
        let request =
            Request::sign_and_authenticate(header, &payload, cluster_id, &self.key, &session_keys)
                .expect("the request is within the limits");
        let (mut verified, _) = VerifiedRequest::verify_batch(vec![request], cluster_id);
        let credentials = session_keys
            .into_iter()
            .map(|session_key| SessionCredential {
                bank_id,
                session_id,
                public_key,
                session_key,
            });
        (verified.remove(0), credentials.collect())
    }
}
