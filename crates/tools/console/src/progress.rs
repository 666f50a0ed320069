//! Progress indicators. They draw on standard error, only if it is a terminal, and are erased
//! when dropped.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// Starts a bar that counts up to `item_count`.
pub fn start_item_progress(message: impl Into<Cow<'static, str>>, item_count: u64) -> ProgressBar {
    start_progress(
        message,
        Some(item_count),
        "{msg} [{bar:30}] {human_pos}/{human_len}, {eta} left",
    )
}

/// Starts a bar that counts up to `byte_count`.
pub fn start_byte_progress(message: impl Into<Cow<'static, str>>, byte_count: u64) -> ProgressBar {
    start_progress(
        message,
        Some(byte_count),
        "{msg} [{bar:30}] {decimal_bytes}/{decimal_total_bytes}, {eta} left",
    )
}

/// Starts a spinner for work of unknown length.
pub fn start_spinner(message: impl Into<Cow<'static, str>>) -> ProgressBar {
    start_progress(message, None, "{spinner} {msg} ({elapsed})")
}

/// A spinner for a first step of unknown length, which turns into a bar with the first count.
pub struct DeferredProgress {
    spinner: ProgressBar,
    bar_message: &'static str,
    bar: OnceCell<ProgressBar>,
}

impl DeferredProgress {
    /// Starts the spinner.
    pub fn start_spinner(spinner_message: &'static str, bar_message: &'static str) -> Self {
        Self {
            spinner: start_spinner(spinner_message),
            bar_message,
            bar: OnceCell::new(),
        }
    }

    /// Shows that `completed_count` of `item_count` items are done.
    pub fn set_counts(&self, completed_count: u64, item_count: u64) {
        let bar = self.bar.get_or_init(|| {
            self.spinner.finish_and_clear();
            start_item_progress(self.bar_message, item_count)
        });
        bar.set_length(item_count);
        bar.set_position(completed_count);
    }
}

fn start_progress(
    message: impl Into<Cow<'static, str>>,
    length: Option<u64>,
    template: &'static str,
) -> ProgressBar {
    let style =
        ProgressStyle::with_template(template).expect("the templates in this module are valid");
    let bar = length
        .map_or_else(ProgressBar::no_length, ProgressBar::new)
        .with_style(style.progress_chars("=> "))
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(REDRAW_INTERVAL);
    bar
}
