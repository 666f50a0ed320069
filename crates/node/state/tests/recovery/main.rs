//! The state stages of several replicas on simulated disks, under a model of ordering.

mod archive;
mod cluster;
mod damage;
mod details;
mod dropped_state;
mod ids;
mod indexes;
mod latency;
mod observers;
mod offline;
mod power_loss;
mod query;
mod reads;
mod replica;
mod replies;
mod running;
mod slow_archive;
mod slow_images;
mod state_volume;
mod transfer;
mod workload;
