//! The state stages of several replicas on simulated disks, under a model of ordering.

mod archive;
mod cluster;
mod damage;
mod indexes;
mod offline;
mod power_loss;
mod query;
mod reads;
mod replica;
mod replies;
mod running;
mod transfer;
mod workload;
