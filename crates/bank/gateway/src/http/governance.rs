//! Governance, on an operator's gateway. The gateway relays approvals and never signs one.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use heronfield_client::{OutageAllowance, WriteId};
use heronfield_formats::governance::{ProposalFile, build_approved_write};
use heronfield_formats::versioned_file::VersionedFile;
use heronfield_protocol::genesis::MAX_REPLICA_COUNT;
use heronfield_protocol::{Approval, BankId};
use serde::Deserialize;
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
    let write = build_approved_write(&proposal, named_approvals, &client.get_current_committee())
        .map_err(|error| {
        Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "not_approved", error)
    })?;
    let checking_client = client.clone();
    tokio::task::spawn_blocking(move || {
        checking_client.check_proposal(&proposal, OutageAllowance::default())
    })
    .await
    .expect("the check does not panic")
    .map_err(|refusal| {
        Problem::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            "proposal_refused",
            refusal,
        )
    })?;
    // The check has fetched the newest committee.
    let possession = request
        .proposal
        .content
        .verify_possession(&client.get_current_committee());
    possession.map_err(|error| Problem::from_field("proposal", error))?;
    let write_id = WriteId {
        id: write.id,
        created_at: write.created_at,
    };
    let answer = client
        .execute_operation(write_id.build_write(write.command))
        .await;
    build_response(write_id, answer)
}
