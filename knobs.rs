#![allow(dead_code)]
static MODES: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| std::env::var("HF_KNOBS").unwrap_or_default().into_bytes());
pub fn knob(index: usize) -> bool {
    match MODES.get(index) {
        Some(b'1') => true,
        Some(b'r') => {
            let slot = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / 400;
            let mut x = (slot * 64 + index as u64).wrapping_mul(0x9E3779B97F4A7C15);
            x = (x ^ (x >> 30)).wrapping_mul(0xBF58476D1CE4E5B9);
            x = (x ^ (x >> 27)).wrapping_mul(0x94D049BB133111EB);
            (x ^ (x >> 31)) & 1 == 1
        }
        _ => false,
    }
}
