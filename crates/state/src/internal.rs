//! The messages between state stages.

/// A message between state stages, opaque to the runtime.
#[derive(Debug)]
pub struct InternalMessage(());
