//! The token roles that each write needs, and the log of who has sent it. Every token may read.

use axum::http::StatusCode;
use heronfield_iso20022::{ActionKind, Document};
use heronfield_protocol::{Role, Roles};
use serde::Deserialize;
use utoipa::openapi::OpenApi;

use super::problem::Problem;
use super::tokens::Caller;
use super::values::Id;

/// The ids in the body of a write.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Identity {
    id: Option<Id>,
    transfers: Vec<Identity>,
}

/// Returns the roles of a POST to `path`, whose parameters may be placeholders. A path that is not
/// listed needs all.
fn get_required_roles(path: &str) -> Roles {
    let mut segments = path.strip_prefix("/v1/").unwrap_or_default().split('/');
    match (segments.next(), segments.next_back()) {
        (Some("payments"), Some("accept" | "reject" | "refuse-recall"))
        | (Some("receiving"), None) => Role::Answer.into(),
        (Some("payments"), None | Some("return" | "recall"))
        | (Some("transfers" | "transfer-batches" | "groups"), None)
        | (Some("transfers"), Some("resolve"))
        | (Some("scheme"), Some("fundings"))
        | (Some("queue"), Some("cancel" | "priority"))
        | (Some("holds"), None | Some("post" | "void")) => Role::Pay.into(),
        (Some("accounts"), None | Some("blocks" | "close"))
        | (Some("scheme"), Some("restrictions"))
        | (Some("governance"), None) => Role::Administer.into(),
        // The handler checks the messages of the document.
        (Some("iso20022"), None) => Roles::READ,
        // This includes the keys: whoever adds one can give it any role.
        _ => Roles::ALL,
    }
}

impl Caller {
    /// Fails unless the token may post to `path`.
    pub(super) fn authorize_path(&self, path: &str) -> Result<(), Problem> {
        self.require_roles(get_required_roles(path), path)
    }

    /// Fails if a write to an account, whose id the caller chooses in `body`, could take the id of a payment that the
    /// token may not send. It is the rule of [`Roles::permits_id`].
    pub(super) fn authorize_id(&self, path: &str, body: &[u8]) -> Result<(), Problem> {
        if self.roles.includes_roles(Role::Pay) || !path.starts_with("/v1/accounts") {
            return Ok(());
        }
        match serde_json::from_slice(body) {
            Ok(Identity {
                id: Some(Id(id)), ..
            }) if id.get_created_at().is_none() => {
                let detail =
                    format!("nothing was sent: id {id} is no UUIDv7, so it needs the role pay");
                Err(Problem::new(StatusCode::FORBIDDEN, "missing_role", detail))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the token may send every message of `document`.
    pub(super) fn authorize_document(&self, document: &Document) -> Result<(), Problem> {
        let transactions = document.transactions.iter();
        let payment_roles = transactions.filter_map(|entry| entry.get_payment().map(|_| Role::Pay));
        let action_roles = document.actions.iter().map(|action| match action.kind {
            ActionKind::Accept | ActionKind::Reject | ActionKind::RefuseRecall => Role::Answer,
            ActionKind::Return(..) | ActionKind::Recall => Role::Pay,
        });
        let roles = payment_roles.chain(action_roles).collect();
        self.require_roles(roles, super::iso20022::PATH)
    }

    fn require_roles(&self, required_roles: Roles, path: &str) -> Result<(), Problem> {
        if self.roles.includes_roles(required_roles) {
            return Ok(());
        }
        let (token, roles) = (self.name.as_deref().unwrap_or_default(), self.roles);
        tracing::warn!(token, path, "write refused for a missing role");
        let detail = format!(
            "nothing was sent: token {token:?} has the roles {roles}, but this request needs {required_roles}"
        );
        Err(Problem::new(StatusCode::FORBIDDEN, "missing_role", detail))
    }

    /// Logs a POST of a named token. It precedes the write, so that no disconnection can omit it.
    pub(super) fn log_write(&self, path: &str, body: &[u8]) {
        if let Some(token) = self.name.as_deref() {
            let Identity { id, transfers } = serde_json::from_slice(body).unwrap_or_default();
            let ids = id
                .into_iter()
                .chain(transfers.into_iter().filter_map(|entry| entry.id));
            let ids = Vec::from_iter(ids.map(|id| id.0.to_string())).join(",");
            tracing::info!(token, path, ids, "write");
        }
    }
}

/// Adds the roles to the description of each POST.
pub(super) fn describe_required_roles(document: &mut OpenApi) {
    for (path, item) in &mut document.paths.paths {
        if let Some(operation) = &mut item.post
            && let roles = get_required_roles(path)
            && roles != Roles::READ
        {
            let description = operation.description.take().unwrap_or_default();
            let text = format!("{description}\n\nThe token needs the roles `{roles}`.");
            operation.description = Some(text.trim_start().to_owned());
        }
    }
}
