//! Each Byzantine behavior about reports produces its messages, and requests commit within the promised 5 s.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::view_start::{ChainReport, MAX_FAST_CHAIN_LENGTH, ViewStart};
use heronfield_protocol::{Committee, PeerMessage, Suspect};

use crate::agreement::false_ancestors::deliver_message;
use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// Hands over 14 times under load. Returns the valid reports and all view starts that were sent.
fn rotate_leaders(behavior: ByzantineBehavior) -> (Committee, Vec<ChainReport>, Vec<ViewStart>) {
    let mut cluster = Cluster::start_replicas();
    for byzantine_replica in [1, 2].map(|distance| get_follower(&cluster, distance)) {
        cluster
            .simulation
            .set_behavior(byzantine_replica, Some(behavior));
    }
    let messages = Rc::new(RefCell::new((Vec::new(), Vec::new())));
    let captured = Rc::clone(&messages);
    cluster.set_link_filter(move |_, _, message| {
        let (reports, starts) = &mut *captured.borrow_mut();
        match message {
            PeerMessage::Report(report) => reports.push(report.clone()),
            PeerMessage::Proposal(proposal) => starts.extend(proposal.view_start.clone()),
            _ => {}
        }
        Some(Duration::ZERO)
    });
    let mut submissions = Vec::new();
    for _ in 0..14 {
        let (leader, view) = (cluster.get_leader(), cluster.get_view());
        let handover = cluster.simulation.sign_statement(leader, Suspect(view));
        for receiver in ALL {
            deliver_message(
                &mut cluster,
                leader,
                receiver,
                PeerMessage::Suspect(handover),
            );
        }
        for _ in 0..20 {
            submissions.push((cluster.submit_request(1, &ALL), cluster.time));
            cluster.run_for(SECOND / 50);
        }
    }
    cluster.run_for(2 * SECOND);
    assert_max_latency(&cluster.list_latencies(&submissions), 5000);
    let committee = cluster.simulation.get_committee().clone();
    let (mut reports, starts) = messages.take();
    reports.retain(|message| message.verify_report(&committee).is_ok());
    let reports = reports.into_iter().map(|message| message.chain_report);
    (committee, reports.collect(), starts)
}

#[test]
fn start_views_from_reports_of_two_branches() {
    let is_forked = |start: &ViewStart| {
        let highest = start.high_certificate.statement.0;
        let chains = Vec::from_iter(
            start
                .reports
                .iter()
                .map(|report| report.list_supported(highest)),
        );
        let longest = chains.iter().max_by_key(|chain| chain.len()).unwrap();
        chains.iter().any(|chain| !longest.starts_with(chain))
    };
    let (_, _, starts) = rotate_leaders(ByzantineBehavior::ForkReports);
    assert!(starts.iter().any(is_forked));
}

#[test]
fn start_no_view_from_a_report_of_unserved_blocks() {
    let is_overstated =
        |report: &ChainReport| report.chain.contents_digests.len() == MAX_FAST_CHAIN_LENGTH;
    let (_, reports, starts) = rotate_leaders(ByzantineBehavior::ReportUnservedBlocks);
    assert!(reports.iter().any(is_overstated));
    assert!(
        !starts
            .iter()
            .flat_map(|start| &start.reports)
            .any(is_overstated)
    );
}

#[test]
fn replace_leaders_that_falsify_their_view_starts() {
    let (committee, _, starts) = rotate_leaders(ByzantineBehavior::SelectReports);
    assert!(
        starts
            .iter()
            .any(|start| start.verify_signatures(&committee).is_err())
    );
}
