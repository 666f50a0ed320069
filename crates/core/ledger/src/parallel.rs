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

/// Runs `first` on the calling thread, and `second` beside it on the rayon pool if `is_parallel`.
///
/// The pool has a low priority. On busy cores, a series of reads there would wait for a core after each.
pub fn run_both<A: Send, B: Send>(
    is_parallel: bool,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if !is_parallel {
        return (first(), second());
    }
    let mut second_result = None;
    let first_result = rayon::in_place_scope(|scope| {
        scope.spawn(|_| second_result = Some(second()));
        first()
    });
    (first_result, second_result.expect("the scope has ended"))
}
