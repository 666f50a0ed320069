//! The ordering stages of a cluster with f faulty replicas. See [`heronfield_fuzz::run_scenario`].

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    heronfield_fuzz::run_scenario(input);
});
