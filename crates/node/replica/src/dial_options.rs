//! Connections from a command to every replica of a network.

use heronfield_protocol::{Committee, Member};
use heronfield_signer::TlsKey;
use heronfield_transport::{ConnectionLimits, DialOptions, Hello, TransportError};

/// Returns one connection, authenticated by `key`, to each of `addresses`, which are in index order.
pub fn list_dial_options(
    committee: &Committee,
    addresses: impl IntoIterator<Item = impl Into<String>>,
    key: &impl TlsKey,
    hello: Hello,
    limits: ConnectionLimits,
) -> Result<Vec<DialOptions>, TransportError> {
    let replicas = addresses.into_iter().zip(committee.get_members());
    build_dial_options(replicas, key, hello, limits)
}

/// Returns one connection, authenticated by `key`, to each of `replicas` at its address.
pub(crate) fn build_dial_options<'a>(
    replicas: impl Iterator<Item = (impl Into<String>, &'a Member)>,
    key: &impl TlsKey,
    hello: Hello,
    limits: ConnectionLimits,
) -> Result<Vec<DialOptions>, TransportError> {
    let identity = key.build_identity()?;
    let options = replicas.map(|(address, replica)| DialOptions {
        address: address.into(),
        identity: identity.clone(),
        remote_key: replica.tls_key.0,
        hello,
        limits,
        tag: 0,
        rank: 0,
        gate: None,
    });
    Ok(options.collect())
}
