//! The set-up of a network in which no member sees another's private key.
//!
//! 1. Each operator and bank runs `keys`, and publishes the resulting descriptor.
//! 2. Anyone runs `genesis create` on the descriptors and the opening accounts.
//! 3. All members compare the fingerprint of the genesis file over a channel that they trust.
//! 4. Each operator runs `replica init`, and each bank `bank init`.
//!
//! `cluster init` performs the same steps for every member of a test network.

pub mod accounts_file;
pub mod cluster;
mod genesis;
mod genesis_entry;
mod hsm_options;
mod keys;
mod member;
mod opening_state;
mod overrides;
mod unfinished_run;

pub use genesis::{GenesisCommand, ParameterOptions, assemble_genesis};
pub use keys::{Descriptor, KeysCommand, generate_bank_keys, generate_replica_keys};
pub use member::{
    BankInitArguments, ReplicaInitArguments, ReplicaJoinArguments, run_bank_init, run_replica_init,
    run_replica_join, write_bank_config, write_replica_configs,
};
pub use opening_state::{Prefill, build_opening_tables, write_opening_state};
pub use overrides::{apply_overrides, parse_override};
