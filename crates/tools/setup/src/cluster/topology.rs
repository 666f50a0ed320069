//! Where the replicas of a test network listen, and the delay injected between its members.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_client::ReplicaEndpoint;
use heronfield_replica::ReplicaAddress;

use super::delay_matrix::{parse_one_way_delay, read_delay_matrix};

/// The network options of `cluster init`.
#[derive(Clone, Debug, Args)]
pub struct TopologyOptions {
    /// Replica N listens on PORT + N, and serves its status page on PORT + replicas + N
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// The replicas' hosts, assigned in rotation
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', default_value = "127.0.0.1", value_parser = parse_host)]
    pub hosts: Vec<String>,
    /// Inject this round trip on every link, half of it each way
    #[arg(long = "rtt-ms", value_name = "MS", conflicts_with = "rtt_file", value_parser = parse_one_way_delay)]
    pub one_way_delay_us: Option<u64>,
    /// A symmetric matrix of round trips in ms, one row per replica; bank K uses row (K - 1) % replicas
    #[arg(long, value_name = "FILE")]
    pub rtt_file: Option<PathBuf>,
}

/// The resolved [`TopologyOptions`].
pub(super) struct Topology<'a> {
    options: &'a TopologyOptions,
    /// One-way delays in microseconds, by replica and replica.
    delays_us: Vec<Vec<u64>>,
}

impl<'a> Topology<'a> {
    pub fn resolve_options(options: &'a TopologyOptions, replica_count: usize) -> Result<Self> {
        let (base_port, port_count) = (options.base_port, 2 * replica_count);
        ensure!(
            usize::from(base_port) + port_count - 1 <= u16::MAX.into(),
            "--base-port {base_port} leaves fewer than the {port_count} ports that {replica_count} replicas need"
        );
        let host_count = options.hosts.len();
        ensure!(
            host_count <= replica_count,
            "--hosts lists {host_count} hosts for {replica_count} replicas"
        );
        let delays_us = match &options.rtt_file {
            Some(path) => read_delay_matrix(path, replica_count)
                .with_context(|| format!("--rtt-file {}", path.display()))?,
            None => vec![vec![options.one_way_delay_us.unwrap_or(0); replica_count]; replica_count],
        };
        Ok(Self { options, delays_us })
    }

    /// Returns the replica's own address, or every interface if its host is a name.
    pub fn get_listen_address(&self, index: usize) -> String {
        let host = self.get_host(index);
        let listen_host = match host.parse::<IpAddr>() {
            Ok(_) => host,
            Err(_) if host == "localhost" => host,
            // On its own machine, a host name often resolves to a loopback address.
            Err(_) => "0.0.0.0",
        };
        self.format_address(listen_host, index)
    }

    /// Returns a loopback address, because the status page has no authentication.
    pub fn get_monitoring_address(&self, index: usize) -> String {
        self.format_address("127.0.0.1", self.delays_us.len() + index)
    }

    pub fn list_peer_addresses(&self, own_index: usize) -> Vec<ReplicaAddress> {
        Vec::from_iter(self.delays_us[own_index].iter().enumerate().map(
            |(index, &injected_delay_us)| ReplicaAddress {
                address: self.format_address(self.get_host(index), index),
                injected_delay_us,
            },
        ))
    }

    pub fn list_bank_endpoints(&self, bank_id: u32) -> Vec<ReplicaEndpoint> {
        let peers = self.list_peer_addresses((bank_id as usize - 1) % self.delays_us.len());
        Vec::from_iter(peers.into_iter().map(|peer| ReplicaEndpoint {
            address: peer.address,
            delay_us: peer.injected_delay_us,
        }))
    }

    fn get_host(&self, index: usize) -> &str {
        &self.options.hosts[index % self.options.hosts.len()]
    }

    fn format_address(&self, host: &str, port_offset: usize) -> String {
        let port = usize::from(self.options.base_port) + port_offset;
        if host.contains(':') {
            format!("[{host}]:{port}")
        } else {
            format!("{host}:{port}")
        }
    }
}

fn parse_host(text: &str) -> Result<String> {
    let host = text.trim();
    let is_name = !host.is_empty() && !host.contains([':', '/', ' ']);
    ensure!(
        is_name || host.parse::<IpAddr>().is_ok(),
        "expected a host name or an IP address, without a port"
    );
    Ok(host.to_owned())
}
