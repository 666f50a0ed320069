//! Views, timers, the block tree, the request pool and checkpoint votes.
