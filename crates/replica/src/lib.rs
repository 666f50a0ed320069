//! The threads and queues that connect the stages of a replica.
