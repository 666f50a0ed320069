//! Publishes this bank's encryption key, and encrypts to those of other banks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join;
use heronfield_protocol::{
    BankId, BankName, Command, Detail, Details, EncryptionKey, Operation, Receiver,
};

use super::encryption::{Binding, SendingKey, Session};
use super::keyring::KeyPair;
use super::{Keyring, MAX_PLAINTEXT_BYTES, PaymentError};
use crate::Client;

/// After this time one call replaces a session, with the keys that the ledger lists then.
const SESSION_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// Other calls use the old session meanwhile, up to this age. It bounds the use of a rotated key.
const MAX_SESSION_AGE: Duration = Duration::from_secs(15);

impl Client {
    /// Returns the secrets of this bank's encryption keys.
    pub fn get_keyring(&self) -> &Keyring {
        &self.get_encryption().keyring
    }

    /// Returns how the member `name` receives payments.
    pub async fn get_receiver(&self, name: BankName) -> Result<Receiver, PaymentError> {
        match self
            .execute_operation(Operation::GetReceiver(name))
            .await?
            .detail
        {
            Detail::Receiver(receiver) => Ok(*receiver),
            _ => Err(PaymentError::UnknownBank(name)),
        }
    }

    /// Publishes this bank's first encryption key if the ledger lists none, and returns the listed key.
    /// Fails if its secret is not on this machine.
    pub async fn set_up_encryption(&self) -> Result<EncryptionKey, PaymentError> {
        let receiver = self.get_receiver(BankName::Id(self.get_bank_id())).await?;
        let Some(key) = receiver.encryption_key else {
            let key = self.get_keyring().save_first_key()?;
            return self.publish_encryption_key(key).await.map(|()| key);
        };
        // A machine that has only the signing key needs the file once that key is rotated.
        if key == self.get_keyring().derive_first_key().public_key
            && let Err(error) = self.get_keyring().save_first_key()
        {
            tracing::warn!(%error, "only the current key_file has this bank's encryption key");
        }
        self.require_secret(key).map(|_| key)
    }

    /// Makes other banks encrypt to `key`, within 15 s. It must be in the [keyring](Self::get_keyring),
    /// also on every other machine of this bank that reads details.
    pub async fn publish_encryption_key(&self, key: EncryptionKey) -> Result<(), PaymentError> {
        self.require_secret(key)?;
        self.execute_setting(Command::SetEncryptionKey(key)).await?;
        self.get_encryption().sessions.lock().clear();
        Ok(())
    }

    fn require_secret(&self, key: EncryptionKey) -> Result<Arc<KeyPair>, PaymentError> {
        let key_pair = self
            .get_keyring()
            .find_key(|key_pair| (key_pair.public_key == key).then(|| Arc::clone(key_pair)))?;
        key_pair.ok_or(PaymentError::MissingSecret(key))
    }

    pub(super) async fn seal_details(
        &self,
        receiver_id: BankId,
        binding: Binding,
        plaintext: Option<&[u8]>,
    ) -> Result<Option<Details<'static>>, PaymentError> {
        let Some(plaintext) = plaintext else {
            return Ok(None);
        };
        if plaintext.len() > MAX_PLAINTEXT_BYTES {
            return Err(PaymentError::DetailsTooLong(plaintext.len()));
        }
        let session = match self.take_session(receiver_id) {
            Some(session) => session,
            None => self.start_session(receiver_id).await?,
        };
        Ok(Some(session.seal_details(binding, plaintext)))
    }

    /// Returns `None` if the caller is to start a session.
    fn take_session(&self, receiver_id: BankId) -> Option<Arc<Session>> {
        let (mut sessions, now) = (self.get_encryption().sessions.lock(), Instant::now());
        let (session, refresh_at) = sessions.get_mut(&receiver_id)?;
        if *refresh_at <= now {
            *refresh_at = session.created_at + MAX_SESSION_AGE;
            return None;
        }
        Some(Arc::clone(session))
    }

    async fn start_session(&self, receiver_id: BankId) -> Result<Arc<Session>, PaymentError> {
        let started_at = Instant::now();
        let (receiver, own_key) = try_join(
            self.get_receiver(BankName::Id(receiver_id)),
            self.find_sending_key(),
        )
        .await?;
        let encryption = self.get_encryption();
        // Many calls may have waited for the same look-ups.
        if let Some((session, _)) = encryption.sessions.lock().get(&receiver_id)
            && session.created_at >= started_at
        {
            return Ok(Arc::clone(session));
        }
        let key = receiver
            .encryption_key
            .ok_or(PaymentError::NoEncryptionKey(receiver_id))?;
        let session = Arc::new(encryption.start_session(&own_key, (receiver_id, key))?);
        let entry = (
            Arc::clone(&session),
            session.created_at + SESSION_REFRESH_INTERVAL,
        );
        encryption.sessions.lock().insert(receiver_id, entry);
        Ok(session)
    }

    /// Returns the key under which this bank can read what it sends: the listed one, or the first if there is none.
    async fn find_sending_key(&self) -> Result<SendingKey, PaymentError> {
        let receiver = self.get_receiver(BankName::Id(self.get_bank_id())).await?;
        if let Some(key) = receiver.encryption_key {
            let key_pair = self.require_secret(key);
            return Ok(key_pair.map_or(SendingKey::Public(key), SendingKey::Secret));
        }
        if let Err(error) = self.get_keyring().save_first_key() {
            tracing::warn!(%error, "only the current key_file can read the details that this client sends");
        }
        Ok(SendingKey::Secret(self.get_keyring().derive_first_key()))
    }
}
