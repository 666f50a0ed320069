//! Builds the activity index of a span from those of its children, without reading a record.

use super::index::{Activity, IndexCursor, IndexWriter};
use super::span::FAN_OUT;
use super::{IndexSource, Span};

/// Returns the index of `span`, whose level is above 0, or `None` if the index of a child is absent
/// or damaged. Memory holds the result and one block per child.
pub fn merge_activity_indexes(source: &impl IndexSource, span: Span) -> Option<Vec<u8>> {
    let (mut cursors, mut has_senders) = (Vec::new(), true);
    for child_index in 0..FAN_OUT {
        let mut cursor = IndexCursor::open_span(source, span.get_child(child_index))?;
        has_senders &= cursor.has_senders;
        if cursor.read_entry()? {
            cursors.push((1_u16 << child_index, cursor));
        }
    }
    let mut writer = IndexWriter::new(span, source.get_span_root(span)?);
    let mut activity = Activity::default();
    while let Some(key) = cursors.iter().map(|(_, cursor)| cursor.key).min() {
        activity.clear_entries();
        for index in (0..cursors.len()).rev() {
            let (child_bit, cursor) = &mut cursors[index];
            if cursor.key == key {
                activity.child_mask |= *child_bit;
                activity.net_amount = activity.net_amount.wrapping_add(cursor.activity.net_amount);
                if !cursor.read_entry()? {
                    cursors.swap_remove(index);
                }
            }
        }
        writer.write_entry(key, &activity);
    }
    Some(writer.finish_index(has_senders))
}
