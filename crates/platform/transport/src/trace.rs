//! Scratch event trace.
use std::io::Write;
use std::sync::{LazyLock, Mutex};

type Event = (u64, &'static str, u64, u64);
static EVENTS: Mutex<Vec<Event>> = Mutex::new(Vec::new());
static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
    let Ok(directory) = std::env::var("HF_TRACE") else { return false };
    let mut file = std::io::BufWriter::new(std::fs::File::create(format!("{directory}/{}", std::process::id())).unwrap());
    let write_events = move || loop {
        std::thread::sleep(std::time::Duration::from_millis(50));
        let events = std::mem::replace(&mut *EVENTS.lock().unwrap(), Vec::with_capacity(2048));
        for (time, kind, a, b) in events {
            let _ = writeln!(file, "{time} {kind} {a} {b}");
        }
        let _ = file.flush();
    };
    std::thread::Builder::new().name("trace".into()).spawn(write_events).unwrap();
    true
});

/// Records an event.
pub fn trace(kind: &'static str, a: u64, b: u64) {
    if *IS_ENABLED {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        EVENTS.lock().unwrap().push((time, kind, a, b));
    }
}
