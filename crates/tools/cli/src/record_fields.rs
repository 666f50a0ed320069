//! A history record as JSON, for receipts and audits.

use heronfield_formats::time::format_time;
use heronfield_gateway::http::FeedEvent;
use heronfield_protocol::{Event, Record};
use serde_json::{Value, json};

/// Describes `record` as the feed does, and adds the sender and the result of a write.
pub fn describe_record(record_index: u64, record: &Record<'_>) -> Value {
    let mut fields = match FeedEvent::from_record(record_index, record) {
        Some(event) => json!(event),
        None => json!({
            "record_index": record_index,
            "sequence": record.sequence,
            "executed_at": format_time(record.timestamp).to_string(),
        }),
    };
    if let Event::Write(write) = &record.event {
        fields["id"] = json!(write.id);
        fields["bank_id"] = json!(write.bank_id);
        fields["result"] = json!(write.get_outcome_result());
    }
    fields
}
