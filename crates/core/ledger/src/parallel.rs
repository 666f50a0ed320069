//! Work that runs on the rayon pool only on request, because a simulation must start no thread.

use rayon::prelude::*;

/// Maps `items` in order, on the rayon pool if `is_parallel`.
pub fn map_items<T: Send, R: Send>(
    is_parallel: bool,
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match is_parallel {
        true => {
            let items = Vec::from_iter(items).into_par_iter();
            items.with_max_len(1).map(function).collect()
        }
        false => items.into_iter().map(function).collect(),
    }
}

/// Runs both functions, on the rayon pool if `is_parallel`.
pub fn run_both<A: Send, B: Send>(
    is_parallel: bool,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_parallel {
        rayon::join(first, second)
    } else {
        (first(), second())
    }
}
