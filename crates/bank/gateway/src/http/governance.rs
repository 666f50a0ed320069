//! Governance, on an operator's gateway. The gateway relays approvals and never signs one.

use std::fmt::Display;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use heronfield_client::{Client, OutageAllowance, WriteId};
use heronfield_formats::governance::{ApprovedWrite, ProposalFile, build_approved_write};
use heronfield_formats::versioned_file::VersionedFile;
use heronfield_protocol::genesis::MAX_REPLICA_COUNT;
use heronfield_protocol::{Approval, BankId, GovernanceAction, Proposal};
use serde::Deserialize;
use tokio::task::spawn_blocking;
use utoipa::openapi::{ArrayBuilder, ObjectBuilder};
use utoipa::{PartialSchema, ToSchema};

use super::SharedGateway;
use super::problem::Problem;
use super::values::{KeyText, SignatureText};
use super::writes::{WriteResponse, WriteResult, build_response};

/// The files that `heronfield governance propose` and `approve` write, unchanged.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct GovernanceRequest {
    proposal: VersionedFile<ProposalFile>,
    #[schema(schema_with = build_approvals_schema)]
    approvals: Vec<VersionedFile<Approval>>,
}

/// The protocol crate, which defines [`Approval`], does not depend on the OpenAPI generator.
fn build_approvals_schema() -> ArrayBuilder {
    let approval = ObjectBuilder::new()
        .property("public_key", KeyText::schema())
        .required("public_key")
        .property("signature", SignatureText::schema())
        .required("signature");
    let file = ObjectBuilder::new()
        .property("format_version", u32::schema())
        .required("format_version")
        .property("content", approval)
        .required("content");
    ArrayBuilder::new()
        .items(file)
        .description(Some("From at least 2f+1 different operators."))
}

/// Enact a proposal that 2f+1 operators have approved.
///
/// The gateway must run with an `operator.toml`; a bank's gateway answers `not_an_operator`.
#[utoipa::path(post, path = "/v1/governance", tag = "governance",
    responses((status = OK, description = "The action has taken effect.", body = WriteResult)))]
pub(super) async fn submit_proposal(
    State(gateway): SharedGateway,
    Json(request): Json<GovernanceRequest>,
) -> WriteResponse {
    let (client, bank_id) = (&gateway.client, gateway.client.get_bank_id());
    if bank_id != BankId::OPERATORS {
        let detail =
            format!("this gateway acts for bank {bank_id}; its --config must be an operator.toml");
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "not_an_operator",
            detail,
        ));
    }
    if request.approvals.len() > MAX_REPLICA_COUNT {
        let reason = format!(
            "expected at most {MAX_REPLICA_COUNT}, got {}",
            request.approvals.len()
        );
        return Err(Problem::from_field("approvals", reason));
    }
    let proposal = request
        .proposal
        .content
        .parse_proposal()
        .map_err(|error| Problem::from_field("proposal", error))?;
    let named_approvals = request
        .approvals
        .iter()
        .enumerate()
        .map(|(index, file)| (format!("approvals[{index}]"), file.content));
    let write_id = WriteId {
        id: proposal.id,
        created_at: proposal.created_at,
    };
    let (file, approvals) = (request.proposal.content, Vec::from_iter(named_approvals));
    let checking_client = client.clone();
    let check = move || check_submission(&checking_client, &file, &proposal, approvals);
    let approved = match spawn_blocking(check)
        .await
        .expect("the check does not panic")
    {
        (Some(approved), None) => approved,
        (None, refusal) => return Err(refusal.expect("a check without a write is a refusal")),
        // The operators of an earlier epoch may have enacted it.
        (Some(approved), Some(refusal)) => match client.find_proposal_result(&proposal).await {
            Err(error) => return build_response(write_id, Err(error)),
            Ok(Some(_)) => approved,
            Ok(None) => return Err(refusal),
        },
    };
    let write = write_id.build_write(approved.write.command);
    let response = build_response(write_id, client.execute_operation(write).await)?;
    let waiting_client = client.clone();
    spawn_blocking(move || waiting_client.wait_for_epoch(&approved.proposal))
        .await
        .expect("the wait does not panic")
        .map_err(|timeout| Problem::new(StatusCode::GATEWAY_TIMEOUT, "no_reply", timeout))?;
    Ok(response)
}

/// Returns the write, if the operators of any epoch have approved it, and why it must not take effect now. It blocks
/// while it asks the replicas.
fn check_submission(
    client: &Client,
    file: &ProposalFile,
    proposal: &Proposal,
    approvals: Vec<(String, Approval)>,
) -> (Option<ApprovedWrite>, Option<Problem>) {
    let build_problem =
        |code, error: &dyn Display| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, code, error);
    let committee = match proposal.action {
        GovernanceAction::ChangeReplicas(_) => client.fetch_current_committee(),
        _ => client.get_current_committee(),
    };
    let approved = match build_approved_write(proposal, approvals, &committee) {
        Ok(approved) => approved,
        Err(error) => return (None, Some(build_problem("not_approved", &error))),
    };
    let refusal = if let Some(error) = &approved.refusal {
        Some(build_problem("not_approved", error))
    } else if let Err(error) = client.check_proposal(&approved.proposal, OutageAllowance::default())
    {
        Some(build_problem("proposal_refused", &error))
    } else {
        let possession = file.verify_possession(&committee);
        possession
            .err()
            .map(|error| Problem::from_field("proposal", error))
    };
    (Some(approved), refusal)
}
