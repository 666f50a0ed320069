//! A stable sort in linear time.

/// Returns `items` sorted by `get_key`, whose values are below `key_count`.
pub(crate) fn sort_by_small_key<T: Copy + Default>(
    items: &[T],
    key_count: usize,
    get_key: impl Fn(&T) -> usize,
) -> Vec<T> {
    let mut offsets = vec![0_usize; key_count];
    items.iter().for_each(|item| offsets[get_key(item)] += 1);
    offsets
        .iter_mut()
        .fold(0, |start, offset| start + std::mem::replace(offset, start));
    let mut sorted_items = vec![T::default(); items.len()];
    for item in items {
        let offset = &mut offsets[get_key(item)];
        sorted_items[*offset] = *item;
        *offset += 1;
    }
    sorted_items
}
