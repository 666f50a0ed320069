//! The lies that a schedule can name.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// A way in which a replica deviates from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[value(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum ByzantineBehavior {
    /// Proposes different chains to different peers, echoes every peer's vote as its own, and
    /// names the genesis certificate in its timeouts and reports.
    Equivocate,
    /// Proposes a few blocks of another chain to f peers, returns to the real one, and repeats.
    AlternateChains,
    /// Sends banks wrong outcomes. All Byzantine replicas send the same ones.
    WrongReply,
    /// Corrupts, replays, delays or withholds state, blocks and requests that peers fetch, and
    /// advertises old or forged certificates.
    BadState,
    /// Ignores the requests of the banks for which [`super::is_censored`] holds, even when announced.
    Censor,
    /// Ignores the requests of all banks, unless a follower announces them.
    IgnoreBanks,
    /// Delays each proposal by 400 ms.
    SlowLeader,
    /// Keeps its connections open and sends nothing.
    Silent,
    /// Sends no checkpoint votes.
    WithholdCheckpoints,
    /// Signs checkpoints with a wrong state root.
    WrongCheckpoint,
    /// Sends validly signed messages for ever higher views, heights and checkpoint numbers.
    Flood,
    /// Answers handshakes as if it had seen nothing, and keeps asking for view changes.
    UnderstateHandshake,
    /// Hides its proposals from f peers, serves them no blocks, and sends banks no replies.
    HideProposals,
    /// Proposes a chain that branches off below the highest certificate.
    RevertChain,
    /// Proposes blocks with replayed, repeated or unknown requests, or with wrong timestamps.
    InvalidProposal,
    /// Sends old messages again, its own and its peers'.
    Replay,
    /// Sends its commit, fast and checkpoint votes with invalid signatures, and to only some peers.
    InvalidSignatures,
    /// Invalidates the signature of each direct request that it relays, and keeps the MACs.
    InvalidRequestSignatures,
    /// Changes random bytes of its messages.
    Corrupt,
    /// Sends nothing to f peers and no fast votes, checkpoint votes or certificates to the others, and
    /// evicts each commit vote from their vote logs as soon as it has completed a quorum.
    EvictCommitVotes,
    /// Sends half of its peers the prepare votes of even heights, the others those of odd heights, and
    /// no commit or fast votes.
    AlternatePrepares,
    /// Proposes a block whose parent names waiting requests in a view that the receiver will lead.
    FutureAncestors,
    /// Complains about and suspects every leader, acknowledges requests that it lacks, reports a sync
    /// time of zero, and sends no prepare, commit or fast votes.
    AccuseLeader,
    /// Ignores all banks, reports the highest delays, and sends no acknowledgement, complaint or suspect.
    OverstateDelays,
    /// Forges echoes, so that the leader and its successor measure long round trips and the others none.
    SkewRoundTrips,
    /// Asks for announced requests that it has, announces unknown ones, and sends each peer
    /// different unsolicited requests.
    FloodLanes,
    /// Ignores all banks, and orders announced requests shortly before their deadline.
    ThrottleLanes,
    /// Ignores all banks, orders announced requests every 400 ms, and complains about no leader.
    BurstLanes,
    /// Ignores the 100 largest banks, orders announced requests every 50 ms, and complains about no leader.
    ThrottleLargeBanks,
    /// Sends the leader forged requests that declare 164,000 operations per second and contain none.
    PadLoad,
    /// Sends the leader more such requests than it can order.
    FloodFiller,
    /// Announces committed requests to the leader, and claims to have skipped their blocks.
    ReplayRequests,
    /// Forges echoes until an honest follower suspects the leader for slowness, and adds its own suspect
    /// after that follower's complaint has ended.
    ProvokeSuspects,
    /// Replies to broadcasts, so that banks name it as a replier, but not to direct requests.
    WithholdDirectReplies,
    /// Reports the next view to banks, so that they send direct requests to a follower while it leads.
    DenyLeadership,
    /// Reports to banks a later view that it would lead.
    ClaimLeadership,
    /// Reports no proposal and no request to the leader, and with each vote fetches one body from it
    /// 1,024 times.
    RepeatFetches,
    /// Sends only heartbeats and echoes, and reports a sync time of 400 ms.
    WithholdProposals,
    /// Reports no fast votes to the next leader, and in every second view only the genesis certificate.
    UnderstateReports,
    /// Proposes two branches above a certificate of its view, and reports to each peer the one that it got.
    ForkReports,
    /// Serves no block that it reports, and after leading a view also reports blocks that do not exist.
    ReportUnservedBlocks,
    /// Understates its reports, and starts its views from the lowest reports, or from repeated, truncated
    /// or reordered ones.
    SelectReports,
    /// Redirects every bank, claims to have forwarded their requests, and relays them only to the leader.
    WithholdRelays,
    /// Hides its proposals from f peers, sends them no prepare vote and nobody a later vote or a certificate.
    HideCertificates,
    /// Enlarges every grant and allowance to the maximum.
    InflateCredit,
    /// Sends no prepare, commit or fast votes, and no certificates.
    #[value(skip)]
    WithholdVotes,
    /// As leader, sends each of f+1 followers its own chain of large blocks, and then only heartbeats.
    #[value(skip)]
    PrivateChains,
    /// As leader, stops proposing, and reports fast votes for blocks that are dated up to 4 s ahead. A schedule
    /// can name it, but no seed draws it.
    #[value(skip)]
    FutureReports,
}

impl std::str::FromStr for ByzantineBehavior {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        if name == "future_reports" {
            return Ok(Self::FutureReports);
        }
        ValueEnum::from_str(name, true).map_err(|_| {
            let values = Self::value_variants().iter();
            let values = values.filter_map(Self::to_possible_value);
            let names: Vec<_> = values.map(|value| value.get_name().to_owned()).collect();
            format!(
                "unknown behavior {name:?}, expected one of {}",
                names.join(", ")
            )
        })
    }
}
