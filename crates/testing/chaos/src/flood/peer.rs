//! The floods of a replica, sent with its keys while its own process is down.

use anyhow::Result;
use heronfield_byzantine::{ByzantineBehavior, ByzantineReplica};
use heronfield_protocol::peer_message::MAX_PEER_MESSAGE_BYTES;
use heronfield_protocol::{BankId, Genesis, Height, PeerMessage, View, encode_value};
use heronfield_replica::{ReplicaConfig, ReplicaKeys};
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_state::{TransferMessage, TransferRequest};
use heronfield_transport::{ConnectionKind, Hello};

use super::bank::RequestSigner;
use super::sender::{Flood, Stream, build_stream, send_frames};

/// More than a request without a payload takes in a message.
const SMALL_REQUEST_BYTES: usize = 256;

pub(super) struct FloodingPeer {
    config: ReplicaConfig,
    genesis: Genesis,
    keys: ReplicaKeys,
}

impl FloodingPeer {
    pub fn load_identity(directory: &ClusterDirectory, index: usize) -> Result<Self> {
        let config = ReplicaConfig::read_file(&directory.get_replica_config_path(index))?;
        let genesis = Genesis::read_file(&config.genesis_file)?;
        let keys = config.load_keys(&genesis)?;
        Ok(Self {
            config,
            genesis,
            keys,
        })
    }

    pub fn send_future_views(self) -> Result<Flood> {
        let streams = self.build_streams(ConnectionKind::Consensus)?;
        let (committee, key) = (self.genesis.build_committee(), self.keys.consensus_key);
        let mut byzantine_replica = ByzantineReplica::new(
            ByzantineBehavior::Flood,
            committee,
            self.config.index,
            key,
            rand::random(),
        );
        send_frames(streams, false, move |_| {
            encode_value(&byzantine_replica.draw_flood_message(View(0), Height(0)))
        })
    }

    pub fn send_lane_requests(self) -> Result<Flood> {
        let streams = self.build_streams(ConnectionKind::Consensus)?;
        let signer = RequestSigner {
            cluster_id: self.genesis.compute_cluster_id(),
            bank_id: BankId(1),
            key: self.keys.tls_key,
        };
        send_frames(streams, true, move |_| {
            let requests = (0..MAX_PEER_MESSAGE_BYTES / SMALL_REQUEST_BYTES)
                .map(|_| signer.sign_request(0, &[0], 1));
            encode_value(&PeerMessage::Requests(requests.collect()))
        })
    }

    pub fn leave_transfers_unread(self) -> Result<Flood> {
        let streams = self.build_streams(ConnectionKind::StateTransfer)?;
        let segment_record_count = self.genesis.parameters.segment_record_count;
        send_frames(streams, false, move |_| {
            encode_value(&TransferMessage::Request {
                request_id: rand::random(),
                request: TransferRequest::Records {
                    first_index: rand::random_range(0..16) * segment_record_count,
                    record_count: segment_record_count.min(8192) as u32,
                },
            })
        })
    }

    fn build_streams(&self, kind: ConnectionKind) -> Result<Vec<Stream>> {
        let hello = Hello::new(self.genesis.compute_cluster_id().0.0, kind);
        let addresses = self
            .config
            .replicas
            .iter()
            .map(|replica| replica.address.clone());
        let mut stream = build_stream(
            &self.genesis,
            addresses.collect(),
            &self.keys.tls_key,
            hello,
        )?;
        Ok(vec![stream.split_off(usize::from(self.config.index) + 1)])
    }
}
